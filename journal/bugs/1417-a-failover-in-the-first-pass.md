# B1417: an import deleted its copies after its source failed over to a stale replica

**How it showed.** Found by a model that tested the fix of B1180. A master crashed in the first pass, and a replica that lacked its keys took over. The import deleted 20 copies of 20, and exited 0.

**Cause.** It looked for restarts only at addresses that were masters both before and after.

**Fix.** The source must have the same masters, with the same [origins](1420-a-replica-took-over-an-empty-master.md), from start to end. That is also required before the check, which would otherwise copy older values.

**Test.** `imports.TestAShardThatIsTakenOverWithoutItsKeysLeavesItsCopies`.

**Cost.** An import must be run again if its source gains or loses a master during the first pass, even if no key was lost.
