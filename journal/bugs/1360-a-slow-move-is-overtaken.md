# B1360: a blocked move whose loan took over 500 ms was overtaken

It is what [B729](729-blmove-passed-over.md) left, and a model that checked the manual for new exceptions named it.

**How it showed.** A `BLMOVE` into another group and then a `BLPOP` wait on one list. If the move's loan took a second, as in a failover, the younger client got the item. The move waited on, and nothing was lost.

**Cause.** The move's claim on the list lapsed after 500 ms.

**What failed.** We first let claims outlast the move's deadline, and the test passed. But with six moves whose lender was silent, all 80 pushes to their list in the next 8 s got `TRYAGAIN`, though its own group was healthy. We concluded that no fix was complete, which was too quick: a push cannot take a move's turn.

**Fix.** After 500 ms a claim is narrowed, and no longer ended. Pushes and reads then go on. A request whose draft turns out to take from the list is undone and held, and the younger waiters stay in line. A Lend of the list waits too, since its lender cannot know what the home will do.
A forwarder's try ends after 1.8 s, so the claim waits for the next try, as the place of a pop does.

**What no fix can give.** While the target's group has no majority, the move cannot run, and the list's group must either pass it or stop handing out items. We keep the order for 4.5 s, which covers a failover, and then prefer the promise that a majority serves within 5 s.
The leader remembers which groups have been silent for that long, so a group that stays down costs each later item only the old 500 ms.
A pipeline that has already waited 500 ms in its forwarder, and that both pushes to the list and pops from it, still runs as one.

**Cost.** During a failover of a move's target, pops of its list wait for up to 4.5 s, where they waited for 0.5 s. Those that cannot block get `TRYAGAIN` after 1.8 s. Other requests pay one comparison, unless their group has a claim.

**Tests.** `group.TestAWokenMoveKeepsItsItemThroughASlowLoan`, which was the marked one, `TestAWokenMoveKeepsItsItemWhileItsTargetIsLentForLong`, `TestAMoveKeepsItsTurnFromTryToTryThroughAFailover` and `TestASlowMoveHoldsUpNoPushAndNoRead`.

Two older tests required the bug, since a home cannot tell a silent lender from a slow one. `TestAPopBehindManyMovesWaitsForTheirSilentLenderOnlyOnce` wanted the younger pop served within a second. It now allows 5 s, and one second for the next item.
`TestAMoveThatBlocksAcrossGroupsHoldsNoLoanWhileItWaits` had an `LPOP` take a move's item, and now has the list expire.
