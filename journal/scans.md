# Scans that do not miss keys silently

## The problem

Two trials on real processes showed wrong answers. A client scanned two masters in turn while a third node came back, and saw about two thirds of 1,200 unchanged
keys, with no error: a group that had moved away counted as empty. And a client that keeps the cursor in a double saw 2,962 of 3,000 keys on a quiet cluster,
because the cursor had the group's number above bit 48.

## The cursor

A cursor is now a slot (14 bits) and a position (20 bits), which is the top of the key's seeded hash. It names no group, so it will hold when slots move.
A scan of one node adds 19 bits of a checksum over the slots that the node leads, and stays under 2^53. One change in 524,287 goes unnoticed.

Options that were weighed and not built:

- **A counter of changes of leadership** in place of the checksum. It fails a scan that a group left and came back to, which is harmless since positions
  are the same on every replica, and it needs saving across a restart.
- **Cursors kept at the node,** as handles. They need a bound and an expiry, and do not outlive a failover.
- **Forwarding the steps for groups that have left.** The scan would go on, but the next node's scan would repeat those keys, and a node would need
  to remember which slots it had at the first step.

The node's view of who leads can lag. So a group that the view gives to this node, and that answers `MOVED`, also fails the scan. `DBSIZE` and `KEYS` do the same,
where they used to give too small a figure.

## One tag

No scan of node after node can be complete: a group can move from a node that has yet to be asked to one that has been. For a seat map, `MATCH {tag}*`, that
shows an empty train. There were three choices for a node that does not lead the tag's slot.

| Answer | A client that routes by the tag | A client that asks every master |
|---|---|---|
| Nothing, as Redis does | silently gets nothing if its routes are stale | is right unless the leader moves meanwhile |
| The keys, by forwarding | is right | counts every seat once for each node |
| `MOVED` | is right | gets an error |

Only the last is never silently wrong. But it breaks the usual loop over all masters, so it applies only to the exact form `{tag}*`, and the changelog has the step.
Other patterns with a literal tag answer as Redis does at their first step, and go by slot from the second.

## Keys that share a position

A scan cannot stop among the keys of one position. The old hash had no secret, so a client could forge any number of such keys, and `SCAN` had code to step
around them. Each slot now has a random seed. An honest slot would need about 200 GB of keys to put 256 KiB at one position, so that code is gone, and only
an error is left. The test that expected forged keys to be skipped now expects all of them.
