# B852: A newcomer that can never become a voter says that it is ready

**Class:** other promise (a false health signal; minor). **It takes:** an ordinary fault: a node joins with a disk that has no room.
**Found by:** a model that tested the core, following an earlier tester's lead.

## How it showed

A fourth node joined a cluster of three, on a volume of 2 MiB. Two groups began to move onto it and never finished. The node logged that its disk was full, and `tappet status` said "n4 waits, in 2 groups, to catch up and be made a voter".
Its `/readyz` answered 200 all the while. With a larger volume, it became a voter of all its groups.

## The promise

`docs/monitoring.md` says that `/readyz` is 200 if each of the node's groups can commit, counts on this node, and is not changing voters. Its only exception is a newcomer with no groups.

## The cause

`Member.Ready` in `internal/cluster/ready.go` excuses every group that is moving onto the node (`!staying`), however long the move has waited and whatever the state of the node's disk.
The excuse is deliberate, so that a node which serves does not turn unready in each ordinary move.

## A possible fix

Excuse an arriving group only while the node's own disk takes writes and has room, which the engine already knows.

## State

It is open, and no fix has been tried yet. `open.TestStuckNewcomerIsReady` shows it, and is marked as expected to fail.
