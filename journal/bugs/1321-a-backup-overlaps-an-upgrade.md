# B1321. A backup that overlapped `upgrade finish` blamed its own version

**Found by:** a model that read the fix of [B1047](1047-a-backup-loses-its-feeds.md).

**How it showed.** The backup failed, and told the operator to use the version that the nodes ran, which it was. It lost nothing.
By reading, and in a unit test, it could also succeed as format 3, if a group's new leader had yet to hear of the level at which the last had written. Release 1.0 might then misread it.

**Cause.** Only each leader compared the backup's format with the cluster's level, and its refusal was meant for an earlier program.

**Fix.** A backup in format 3 ends by asking a few nodes for the level. If that has risen, it fails, and says so.

**Test:** `TestABackupSaysThatAnUpgradeWasFinishedMeanwhile`.

**Cost.** One more round of questions at level 10.
