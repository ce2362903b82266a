# B2043: a pop takes its item, and its client never sees that

A pop that cannot block now gives its item back, which was [B3017](3017-a-late-lpop-loses-its-item.md). Two cases are open.

**How they show.** A leader sends a proxy the reply to a pop into a cut, and the proxy is stopped before that ends. Or a leader answers a pop at its cluster address with `UNCERTAIN`, and dies before it learns of the commit.

**Why they are open.** The only process that knew that no client got the item has gone. The others have seen just what they would if it had delivered the reply, and had then been cut off and ended. [The decision](../giving-back-any-pop.md#what-no-survivor-knows) has what we tried.
The proxy now logs a command that fetches the reply, which the group keeps for a day. So an operator can find the job in the first case.

**Tests.** `open.TestPopInDoubtIsLost` is marked. `forward.TestAForwarderThatStopsWithAPopInDoubtLogsHowToFetchItsItem` has the log.
