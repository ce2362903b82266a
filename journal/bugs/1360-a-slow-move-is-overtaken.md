# B1360: a blocked move whose loan takes over 500 ms can be overtaken

**Open.** It is what [B729](729-blmove-passed-over.md) left, and a model that checked the manual for new exceptions named it.

**How it shows.** A `BLMOVE` into another group and then a `BLPOP` wait on one list. If the move's loan takes a second, as in a failover, the younger client gets the item. The move waits on, and nothing is lost.

**Cause.** The move's claim on the list lapses after 500 ms.

**What was tried.** We let claims outlast the move's deadline, and the test then passed. But with six moves whose lender was silent, all 80 pushes to their list in the next 8 s got `TRYAGAIN`, though its own group was healthy. With the lapse, all 80 succeeded.

In 961d0ffb, a claim was narrowed after 500 ms, and no longer ended. Pushes and reads then went on, while Lends and whatever would take from the list waited for up to 4.5 s, across a forwarder's tries.
That kept the order through a failover. But on a healthy cluster, moves and transactions then waited for each other until they timed out ([B3822](3822-moves-and-transactions-waited-for-each-other.md)), so 4d01ea47 undid it. Another try must first show that its waits close no cycle.

**Why no fix is complete.** While the target's group has no majority, the move cannot run. The list's group must then either pass it or stop serving that list, and it cannot tell a slow lender from one that has stopped.
A longer claim would only move the line, and would take later commands nearer to their forwarder's deadline.

**Test.** `group.TestAWokenMoveKeepsItsItemThroughASlowLoan` is marked.
