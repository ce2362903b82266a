# B1373: a borrowed key's entry in a feed can follow that of a later write

**Open.** It is what [B1374](1374-a-feed-lagged-behind-a-reply.md) left. Each key's own entries are always in order, and a read of the feed never lacks an answered write.

**How it shows.** A write across groups takes effect, and another key of the lender's feed is then written. That one comes first in the feed, if the Return has yet to arrive.
The first write's own client can see this only if its request has taken 500 ms, if its home has changed leaders, or if it was answered from a retry record. Another client can see it with no fault, by reading the home's key in between.

**Cause.** The write takes effect when its home commits, and the lender learns of that later.

**What was tried.** The reply now waits for the Return. To wait without limit would turn every such write that meets a planned change of leader into `UNCERTAIN`, and would not help the other client.

**Why no fix is complete.** While a loan is open, the lender cannot know whether it has taken effect. So it would have to hold every write to the feed's other keys until the Return.
A whole train would then stop selling for as long as some other group lacks a majority, which breaks the promise that a majority serves.

**Test.** `group.TestAFeedKeepsItsOrderThroughASlowReturn` is marked.
