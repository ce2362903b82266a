# B1163. A cluster could never be backed up once group 1 had lost its record of the restore

**Found by:** a model that read the backup while it fixed B1160. It was shown only in a unit test.

**How it showed.** Group 1 had no record of the restore, as after a recovery from an older log, and another group had one. Every backup failed with "the cluster was restored meanwhile".

**Cause.** The backup took that difference as proof that a restore had run between two of its copies.

**Fix.** It asks group 1 again, and fails only if that has the record by now. A recovery also gives the record to a group that lacks it.

**Test:** `TestAClusterWhoseCoordinatorHasLostItsRecordOfTheRestoreCanBeBackedUp`.

**Cost.** One more request, in that case only.
