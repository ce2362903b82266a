# B1303: an overdue message could be overtaken at another address

**How it showed.** A model that read the fix of [B1197](1197-a-slow-failover-closed-subscribers.md) suspected it. A script published at a proxy that could not reach the channel's leader, and succeeded after 1.7 s. Its client then published at a node, and the subscriber got the second message first.

**Cause.** Only the proxy that has the overdue relay holds later writes back. If no relay arrives for 3 s, [the dispatch](955-messages-of-an-unanswered-request.md) publishes the message as late.

**The attempt** (`2523bc32`). A relay said when its publisher would be answered. If the leader had published on that channel since, it logged a gap. That closed the subscriber in the case above, but left the dispatch.

**Why it was undone (B1475).** A leader cannot tell that publisher's messages from others'. A model that tested it had twelve clients publish through one proxy, with syncs of 300 ms. The subscriber was closed 10 to 19 times in 25 s, and missed up to 85 messages of 229, though none was out of order.

**Fix.** The reply now waits for the relay, for as long as its client's patience lasts, and is `UNCERTAIN` if that ends first. The dispatch then publishes the message, which a command that got `UNCERTAIN` may do late.
We had judged that worse, because it throws away the reply of a script that has committed. But a job queue's patience has no end, so its replies are kept, and for others an error is better than a wrong order.
The other cure is for the channel's group to hear of the message before the script commits, as a lender does. That would cost each Celery result two commits, and no such script could run while that group is down.

**Tests.** `dispatch.TestACallIsDoneOnlyOnceItsMessagesAreSettled`, `front.TestAReplyWaitsForItsMessages` and `publishing.TestSubscriptionsOutlastARelayThatIsOverdue`.
The script that found the bug is gone. It never looked at the reply, which is now `UNCERTAIN`, so it still saw the late message as out of order.

**Cost.** A script or a transaction that publishes on a channel of another slot gets `UNCERTAIN` if that channel has no leader in time, though it has committed. Its message then comes about 3 s late.
