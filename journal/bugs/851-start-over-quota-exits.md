# B851. A node that started over its disk quota exited, where it should wait for room

**Found by:** a model that tested the core, following an earlier tester's lead.

**How it showed.** One node of three had its directory on a btrfs subvolume whose quota was used up. After a reboot it exited with "disk quota exceeded", so it did not come back when the quota was lifted.

**Cause.** A start waited only after `ENOSPC`, although a running node also waits out a quota and a shortage of files.
The log had a like mistake: it ended the node if it had no file with which to open its directory for a sync.

**Fix.** A start goes by `wal.IsShortage`, as the rest of the node does. The log owes such a sync, and makes it before it writes or deletes anything else. A sync that was begun and failed is still fatal.

**Tests:** `TestAStartWaitsOutEveryShortage` and `TestTheLogWaitsForAFileWithWhichToSyncItsDirectory`.

**Cost.** None.
