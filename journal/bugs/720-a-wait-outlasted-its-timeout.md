# B720: a wait was answered long after its timeout

This bug is open for pops that are in doubt, also at a node that is in a minority.

**How it showed.** A model that tested clients killed a majority, and both `BLPOP jobs 1` and an `XREAD` were answered after 11 s.

**Cause.** After a Pending, a batch got the Go client's default timeout.

**Fix.** It gets the patience of its own client. For a pop in doubt that lost items ([B1026](1026-a-short-wait-lost-its-item.md), [B1181](1181-a-dying-leader-loses-a-popped-item.md)), which is worse, so that half was undone.

**Why both cannot be had today.** A leader that dies just after it has committed a pop sends the same bytes as one that had no item: none. The surviving minority need not have the entry either.
So whatever ends the second pop in time gives up the item of the first. The script `clients-blocked-call-outwaits` therefore fails for its `BLPOP` whenever that is left in doubt.

**Other protocols.** Two were weighed by reasoning. Neither was built or measured.

| Design | Why not |
|---|---|
| A woken pop takes nothing until its forwarder has confirmed a notice. | That is sound. But the key must be claimed meanwhile, for one waiter after another. A queue with idle workers would serve one for each round trip, and a burst would outlast the 500 ms for which later commands give way. |
| The leader writes a notice before it sends the entry, and a connection that ends with none shows that nothing was taken. | It helps only if the process dies and its machine does not. And a relay between the two can end a connection whose notice never reached it, which loses the item again. |

**Tests.** `forward.TestAWaitThatHasNoItemToLoseIsAnsweredSoonAfterItsTimeout`. `TestAWaitIsAnsweredSoonAfterItsTimeoutThoughItsLeaderIsSilent` is unchanged, and marked as expected to fail.
