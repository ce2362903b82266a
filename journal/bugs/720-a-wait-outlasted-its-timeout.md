# B720: a wait was answered long after its timeout

This bug is open for pops that are in doubt.

**How it showed.** A model that tested clients killed a majority, and both `BLPOP jobs 1` and an `XREAD` were answered after 11 s.

**Cause.** After a Pending, a batch got the Go client's default timeout.

**Fix.** It gets the patience of its own client. For a pop in doubt that lost items ([B1026](1026-a-short-wait-lost-its-item.md), [B1181](1181-a-dying-leader-loses-a-popped-item.md)), which is worse, so that half was undone.

**Why both cannot be had today.** A leader that dies just after it has committed a pop sends the same bytes as one that had no item: none. The surviving minority need not have the entry either.
So whatever ends the second pop in time gives up the item of the first. The script `clients-blocked-call-outwaits` therefore fails for its `BLPOP` whenever that is left in doubt.

**Left to try.** A woken pop could take nothing until its forwarder has confirmed a notice. One that has had no notice could then be answered at its timeout.
That needs a new kind of reply, and holds the key for one more round trip at every wake, which would slow every busy queue. It was not built.

**Tests.** `forward.TestAWaitThatHasNoItemToLoseIsAnsweredSoonAfterItsTimeout`. `TestAWaitIsAnsweredSoonAfterItsTimeoutThoughItsLeaderIsSilent` is unchanged, and marked as expected to fail.
