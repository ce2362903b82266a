# B1423. After a recovery, a restore that was run again brought deleted keys back

**Found by:** a model that tested the operator's tools.

**How it showed.** A restored cluster's first group was emptied, lost, and refilled from a later backup. The first restore was then run again, while another cell served. It exited 0, and 50 refunded seats were sold again. Release 1.0 refused.

**Cause.** A refill replaces a group's record of the restore, and only the first group was asked whether the restore was over. Another group's word that it had been opened was taken as leave to go on.

**Fix.** If any group has been opened, the restore goes on only in groups that are still closed for it, and closes no other.

**Test:** `TestARestoreIsNotRepeatedIntoARefilledCoordinator`.

**Cost.** None.
