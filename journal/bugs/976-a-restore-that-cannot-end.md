# B976. A restore could never end once a group had been recovered without a survivor

**Found by:** a model that read the fix of B975. One that tested the operator's tools found it too, as B1042.

**How it showed.** A cell was lost during a restore. `recover` needed the backup for its groups, filled them and opened them. The restore then refused them for having keys, and the other groups stayed closed for good.
By reading, a group that was recovered from a log from before the restore also served as if it were empty.

**Cause.** A recovery knew of an unfinished restore only in the groups whose own logs showed it.

**Fix.** Such a group is founded empty and closed for that restore, which then fills it.

**Test:** `TestAGroupThatMissedAnUnfinishedRestoreIsClosedForIt`.

**Cost.** It caused [B1160](1160-an-old-log-reopens-the-restore.md) and [B1161](1161-closed-for-a-restore-that-is-over.md).
