# B1462. An empty cluster that had been refilled took a second restore, or stopped for good

**Found by:** a model that tested the fix of [B1423](1423-a-restore-is-repeated.md).

**How it showed.** The first group was refilled, the cluster was flushed, and another backup was restored. That closed the first group, and the second then refused it, so nothing could open the first again.
If every group had been refilled, the first restore ran again, after a false report that a group had been recovered meanwhile.

**Cause.** The check before a restore could not tell a group with another backup's record from one with none. And a group that closed replied with its refill's progress.

**Fix.** The restore first asks each group whether it has had any backup, and changes nothing if one has. A group that closes replies with its new record.
A group that is still closed for the restore is finished all the same. The first version believed its record that it had its share, although the count of files had gone with the refill, and opened it with keys missing. It now gets every file again.

**Tests:** `TestNoRestoreBeginsIfAnyGroupHasBeenFilledBefore` and `TestAGroupThatIsLeftClosedBesideARefilledCoordinatorGetsEveryFile`.

**Cost.** One more internal command, which a node of release 1.0 refuses, and is then not checked. An empty cluster that `recover` has refilled must be founded afresh for a restore.
