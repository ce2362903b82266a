# B3225: `recover` made the standby erase the last copy

**Who found it.** A model that tested the standby on real processes. It was never in a release.

**How it showed.** The primary lost two nodes of three, and the third had been down. The standby had all 100 sales. `recover` never named it, and it then copied the older state over them.

**Cause.** A recovery raises the lineage, which makes each mirror take a new base. Nothing in `recover` looked at the pair.

**Fix.** This is the new rule S12. `recover` has a node ask the standby for its record, and refuses if a lost group's log lacks that mark, if a backup would fill the group, or if the standby cannot be asked. It names `standby promote`.
`--overwrite-standby` goes on regardless, since a promotion gives up what the healthy groups have written since the cut, which may be more. We did not refuse always, because the operator cannot tell whether the standby is ahead.

**Cost.** A recovery at a primary may need the flag, and waits up to 3 s for a silent standby. It asks even if an archive has more than the standby.

**Test.** `TestAnOldSurvivorNeitherErasesNorHidesASale` in [recover_test.go](../../internal/lab/e2e/standby/recover_test.go), and `TestAPrimaryIsNotRecoveredOverAStandbyThatMayHaveMore` in [standby_test.go](../../internal/ops/rescue/standby_test.go). The older test of a recovered pair now gives the flag, since its survivor may be one mark behind.
