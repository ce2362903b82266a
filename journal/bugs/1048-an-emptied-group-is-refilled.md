# B1048. A current but empty log was taken for one from before the restore

**Found by:** a model that tested the operator's tools.

**How it showed.** A restored cluster was split, and all keys of the new groups were deleted. `recover --backup`, with the original backup, brought 88 of 300 refunded seats back.

**Cause.** Such a group has no record of the restore, and the fix of B972 took it for one that an earlier split had made.

**Fix.** A node that was down for the restore has no log that shows it. So the log is current if one of the group's nodes has the newest log of a restored group.
A cell that was added after the restore, and holds only groups from later splits, still has any empty one filled again. The plan names those, and they are kept if no backup is given.

**Test:** `TestAnotherClustersBackupReplacesOnlyALogFromBeforeTheRestore`.

**Cost.** None.
