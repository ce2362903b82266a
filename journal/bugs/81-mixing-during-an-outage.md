# B81: mixing old cells again while a node was down cost a group its spread over zones

Found by an independent review of B50's fix.

**How it showed.** In the review of [B50](50-zones.md), whose fix brought it in. No release had it. Of some 2,000 random layouts that an earlier build had mixed badly, each with one node down,
113 sent a group that would have outlived any zone to nodes of which one zone had three, until that node was back.

**Cause.** A new controller mixed the cells at once. A group that must give up a member takes a live node in any zone before one that is down. That is right for a move that an operator has asked for, but this one can wait.

**Fix.** The controller mixes old cells again only while every node that is to stay is up.

**Test.** `controller.TestMixingCostsNoGroupItsSpreadWhileANodeIsDown`.

**Cost.** Old cells stay as they are until a dead node is back, removed or replaced.

**Review.** The test fails without the fix. A node that goes down only after the mixing has begun can still have that effect on the groups that have yet to move, as during any other move.
That is [B87](87-a-move-that-could-wait.md), whose rule has replaced this fix, and whose test includes this one.
