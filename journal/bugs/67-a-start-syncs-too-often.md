# B67: on slow disks, a start's own syncs use up the 5 s

**How it showed.** In the audit's last check, on `47a440a`, the case "B37 the power fails, with syncs of 200 ms" served after 5.7 s. It had held on `fd74002`.
The guarantees allow syncs of 350 ms. No answer was wrong. The case was run once, on a busy machine.

**Cause.** By their logs, all five nodes spent 2.7 s opening their disks, before any could stand. That is the time of 13 syncs, one after another.
A trace of a sole node's start shows which: one for each directory above the node's own (seven in that case), one for its own, and five for the store.
The arithmetic of [B37](37-slow-disks-and-links.md) allows for one, and the simulator's power cuts meet the 5 s. `8d8a9ea` makes the same syncs.
The other 3.0 s were not traced, so it is not known whether a later fix or the busy machine took the case over the limit.

**Fix.** None yet: the bug is **open**. Left to try: sync the path only until the directory has its identity, or sync its parts at once.

**Test.** `disk.TestAStartOnASlowDiskLeavesTimeForAnElection`, marked as expected to fail. It counts syncs, and does not time them.
By that arithmetic, a node in `/var/lib/tappet` makes nine, and misses the 5 s with syncs of over about 270 ms.
