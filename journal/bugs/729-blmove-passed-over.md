# B729: the oldest blocked client was passed over if its BLMOVE crossed groups

**Who found it.** A model that tested requests across groups, on real processes of 0d1a02ad. It is a wrong answer, and takes no fault.

**How it showed.** A `BLMOVE` whose target was in another group blocked on a list, and then two `BLPOP`s did. Both items of two pipelined pushes went to the younger clients, and the oldest timed out.
If it waited alone, a later `LPOP` took its item.

**Cause.** The woken move left its line to borrow its target, and nothing kept others from its source meanwhile. The same happened within one slot if the target was lent to somebody else just then.

**Fix.** A woken write that cannot run yet *claims* the keys that it waited for. A claim is a lock in its leader's memory, so reads, scripts and other groups' requests meet it where they would meet a loan.
When it ends, the rest of the line goes first. Three rules keep it from doing harm:

- It lapses after 500 ms, and a request that is 500 ms old waits for no further one. Otherwise a lender that is down would stop the queue, and a steady supply of blocked workers would hold producers to one push for each loan.
- The Lend of a woken move ignores claims, or two moves in opposite directions would wait for each other. The lender knows it by the top bit of its age, which the last release takes for a very young request.
- A pipeline that a forwarder has joined runs in one entry, and cannot wait halfway. If it would wake such a move, it is refused as a whole, and the forwarder sends its requests apart. Once it is 500 ms old, the rest runs whole ([B1061](1061-pushes-wait-for-each-move.md)).

**What was not chosen.** To take the item out at once and push it later would show it in neither list, and lose it in a failover. To borrow the target before blocking would lock that for the whole wait.
To make a woken move the oldest borrower would let a stream of them starve every request that needs two lenders.

**What is left.** Later commands pass a move whose loan takes over 500 ms, as they pass any blocked client after 50 ms of waking. The move then waits on, and nothing is lost.
After the rest of such a pipeline of pushes, a move finds all of its items and not only the first, and the lengths in the pushes' replies still count the item.

**Tests.** Those of `internal/core/group/lending_blocked_test.go`, of which four failed before the fix.
`TestAMoveThatBlocksAcrossGroupsHoldsNoLoanWhileItWaits` had required that an `LPOP` takes a woken move's item at once. It now lets the claim lapse first.

**Cost.** A command on a list waits while a woken move borrows, which is about one commit for each such move, and up to about 1 s in all if the lender is down. A short pipeline that wakes one takes a round trip for each command.
