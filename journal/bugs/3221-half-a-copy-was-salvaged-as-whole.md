# B3221: Half a copy was salvaged as a whole backup

**Who found it.** A model that tested the standby on real processes. It was never in a release.

**How it showed.** The primary was lost during the standby's first copy. `salvage --fenced` and `restore --verify` both exited with 0, with 12,965 of 20,000 keys.

**Cause.** Salvage proved that it had each mirror's newest log, but that says nothing of what the mirror had copied.

**Fix.** A standby's backup is always unproven. If a mirror that has slots lacks its base, salvage refuses without `--accept-loss`. We did not bring the mirrors to the record's cut to prove the backup, since `promote` does just that.

**Cost.** `restore` exits with 3 for the backup of a standby, even of a whole one.

**Test.** `TestAStandbysBackupIsUnprovenAndHalfACopyIsRefused` in [verdict_test.go](../../internal/ops/salvage/verdict_test.go), and `TestAnOldSurvivorNeitherErasesNorHidesASale` in [recover_test.go](../../internal/lab/e2e/standby/recover_test.go).
