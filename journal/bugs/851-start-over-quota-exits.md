# B851: A node that starts over its disk quota exits, where it should wait for room

**Class:** other promise (minor; nothing is lost). **It takes:** an ordinary fault: a reboot while the volume's quota is used up.
**Found by:** a model that tested the core, following an earlier tester's lead.

## How it showed

One node of three had its directory on a btrfs subvolume whose quota was used up. After a reboot it exited with status 1 and "write …0001.log: disk quota exceeded", so it did not come back when the quota was lifted.
With the quota lifted before the start, it became ready. A supervisor that restarts without limit would hide this. The script needs `btrfs-progs`.

## The promise

A node whose disk is full acknowledges nothing, and recovers when there is room.

## The cause

`openWhenThereIsRoom` in `internal/node/node.go` waits only after `ENOSPC`. The log's own `unlessShort` in `internal/disk/wal/fs.go` also counts `EDQUOT`, `EMFILE` and `ENFILE` as shortages that pass.
By reading, `Log.syncDir` in `internal/disk/wal/wal.go` has a like mistake: it makes every error fatal, even a shortage of files when it opens the directory.

## A possible fix

Export one test for a shortage from package `wal`, and use it at the start, in the appender and in `Log.syncDir`.

## State

It is open, and no fix has been tried yet. `open.TestStartOverQuotaExits` shows it, and is marked as expected to fail.
