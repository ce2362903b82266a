# B3222: `rejoin` called an empty list complete

**Who found it.** A model that tested the standby on real processes. It was never in a release.

**How it showed.** Only one node of the old primary came back, and it had been down since before the cut. After `recover`, `rejoin` listed 0 changes, erased the site and exited with 0. A hundred acknowledged sales were neither kept nor listed.

**Cause.** A group whose log lacks the cut was taken never to have reached it. After a recovery, it may only have forgotten.

**Fix.** A takeover records the primary's lineage at the cut, a fenced site keeps its own, and the list is incomplete if they differ. A site that has dropped its standby counts its recoveries too.
The steward's record had two fields with the JSON name `lineage`, so the cut's was never stored. They now have a name each.

**Cost.** After any recovery since the cut, `rejoin` needs `--erase`, even if the survivor had every write.

**Test.** `TestAnOldSurvivorNeitherErasesNorHidesASale` in [recover_test.go](../../internal/lab/e2e/standby/recover_test.go).
