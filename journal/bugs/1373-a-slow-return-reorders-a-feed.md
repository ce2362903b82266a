# B1373: a borrowed key's entry in a feed can follow that of a later write

**Fixed** by [embargoes](../embargoes.md), which replaced the partial fix below. `group.TestAFeedKeepsItsOrderThroughASlowReturn` and `sim.TestFeedsKeepTheirOrderThroughLoans` guard it, and three planted bugs put it back.
The argument below that no fix is complete was wrong: it took for granted that a write is seen as soon as its home commits. The rest of this page is as it was then.

It is what [B1374](1374-a-feed-lagged-behind-a-reply.md) left. Each key's own entries are always in order, and a read of the feed never lacks an answered write.

**How it showed.** A write across groups takes effect, and another key of the lender's feed is then written. That one comes first in the feed, if the Return has yet to arrive.
The first write's own client can see this only if its request has taken 500 ms, if its home has changed leaders, or if it was answered from a retry record. Another client can see it with no fault, by reading the home's key in between.

**Cause.** The write takes effect when its home commits, and the lender learns of that later.

**What was tried.** The reply now waits for the Return. To wait without limit would turn every such write that meets a planned change of leader into `UNCERTAIN`, and would not help the other client.

**Fix, for loans of up to 500 ms.** A write that would append to a feed first waits for the loans of that feed's keys which were open when it came (`command/feed_order.go`, and rule L22).
It waits for no loan that is over 500 ms old, so a home that has stopped costs the feed one pause of that length. A write that has borrowed keys gives them back first, so no wait is circular.

**What is left.** The order can still be wrong if the loan lasts for over 500 ms, if the two writes were under way together, or if the later entry is an expiry or a woken pop.
So it can if both keys were lent, and the second write's whole loan outruns the first one's Return. A Return that waited for other loans could wait for one that waits for it.

**Why no fix is complete.** While a loan is open, the lender cannot know whether it has taken effect. So it would have to hold every write to the feed's other keys until the Return.
A whole train would then stop selling for as long as some other group lacks a majority, which breaks the promise that a majority serves.

To give the entry its place when the loan is made would be wrong the other way round: a write that was answered before the home committed would follow it.

**Tests.** `group.TestAWriteWaitsToFollowAnEarlierLoanInItsFeed` failed before the fix. `TestAFeedsWritesWaitForNoLoanThatIsStuckOrLater` guards the limits, and `TestAFeedKeepsItsOrderThroughASlowReturn` is marked.

**Cost.** While one of a feed's keys is lent, a write to another waits for up to two commits and a round trip between the groups. One that had borrowed keys borrows them again. Keys without feeds pay nothing.
On three real processes with syncs of 3 ms, 16 clients sold single seats and 16 sold journeys, on four trains with feeds. In one run each on busy cores, the median sale went from 12 to 26 ms, and the median journey from 37 to 49 ms. Nothing failed.
