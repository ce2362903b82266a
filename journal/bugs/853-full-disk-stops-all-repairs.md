# B853: One full disk stops the replacement of a dead node, even for groups that do not need that disk

**Class:** crash or hang (a repair that never ends). **It takes:** two ordinary faults at once: one node's disk is full, and another node dies.
**Found by:** a model that tested the core.

## How it showed

Of eight nodes, n8 had a full disk and n7 was killed, with `replace-after` at 2 s. Six sound nodes were left, so each of n7's 20 groups had a sound substitute.
Two groups were sent to n8, and their moves never ended. After 40 s, eight more groups had not begun to move, and seven groups had no node to spare.
`tappet status` went on saying that n7's "replicas are being rebuilt on other nodes", and did not call the repair stalled. With room on n8, all 20 groups were repaired in 8 s.

## The promise

A node that is down for `replace-after` is replaced. `docs/nodes.md` lists four cases in which a repair waits, and says that they are reported. A full disk is none of them.

## The cause

`View.canTake` in `internal/core/placement/view.go` rules out only nodes that are down or short of memory. So a node whose disk is full is chosen as a substitute, though no leader will make it a voter.
`traffic.add` in `traffic.go` uses the same test to leave out moves that wait. So the two stuck moves use up `movesPerNodeMax` on all of their nodes, and `mayMove` in `moves.go` starts no other move that involves one of them.
It also never changes the course of a move whose new member is up. By reading, a disk that hangs does the same, and `node remove` and joins are held up in the same way.

## A possible fix

Have each node say in its gossip whether its disk takes writes, and make `canTake` heed that. Choose another substitute for a move whose new member has long been unable to store, and report the repair as stalled if there is none.

## State

It is open, and no fix has been tried yet. `open.TestFullDiskStopsAllRepairs` shows it, and is marked as expected to fail.
