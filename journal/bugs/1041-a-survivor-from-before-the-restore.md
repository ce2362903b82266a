# B1041. `recover` went on from empty logs, although it was given the backup that they had missed

**Found by:** a model that tested the operator's tools. It is the same bug as [B972](972-the-backup-of-the-old-cluster.md), which another found by reading.

**How it showed.** The only survivor had been down while its cluster was restored. `recover --backup`, with the backup of that restore, kept the empty logs.

**Cause.** Another cluster's backup was never taken for newer than a log.

**Fix.** A log from before the restore has no whole copy of any slot, so the backup fills its group. The first fix guessed which logs those were, and caused [B1048](1048-an-emptied-group-is-refilled.md).
Each log now records it, by rule F7 of [spec/recover.md](../../spec/recover.md).

**Test:** `TestAnotherClustersBackupReplacesOnlyALogFromBeforeTheRestore`.

**Cost.** With no backup, such a group stays stopped, like one that has no survivor.
