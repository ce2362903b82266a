# B972. `recover` passed over the backup from which the cluster had been restored

**Found by:** a model that read the fix of B745. One that tested the operator's tools found it too, as B1041.

**How it showed.** A node was down while its cluster was restored, and was later the only survivor. `recover --backup` was given that same backup. It went on from the empty logs, and 495 of 1,000 sales were missing.

**Cause.** Another cluster's log times and tenures say nothing about this one's, so its backup was never taken for newer.

**Fix.** It is newer than a log from before the restore; rule F7 of [spec/recover.md](../../spec/recover.md) says how that is told. The plan also says when such a backup is not used.

**Test:** `TestAnotherClustersBackupReplacesOnlyALogFromBeforeTheRestore`.

**Cost.** It caused [B1048](1048-an-emptied-group-is-refilled.md).
