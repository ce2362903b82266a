# B1042. No command opened a cluster that had lost a whole cell during its restore

**Found by:** a model that tested the operator's tools. It is the same bug as [B976](976-a-restore-that-cannot-end.md), which another found by reading.

**How it showed.** `recover` filled the lost cell's groups from the backup, and opened them. `restore` then refused them for having keys, so the other cell stayed closed.

**Cause.** A recovery knew of an unfinished restore only in the groups whose own logs showed it.

**Fix.** If a group that has its majority is closed for a restore, a group with no log of that restore is founded empty and closed for it too.
The first fix also believed the logs of lost groups, which caused [B1160](1160-an-old-log-reopens-the-restore.md) and [B1161](1161-closed-for-a-restore-that-is-over.md).

**Test:** `TestAGroupThatMissedAnUnfinishedRestoreIsClosedForIt`.

**Cost.** None.
