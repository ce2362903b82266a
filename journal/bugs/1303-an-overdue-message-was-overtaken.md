# B1303: an overdue message could be overtaken at another address

This bug is open. A fix was made, and undone.

**How it showed.** A model that read the fix of [B1197](1197-a-slow-failover-closed-subscribers.md) suspected it. A script published at a proxy that could not reach the channel's leader, and succeeded after 1.7 s. Its client then published at a node, and the subscriber got the second message first.

**Cause.** Only the proxy that has the overdue relay holds later writes back. If no relay arrives for 3 s, [the dispatch](955-messages-of-an-unanswered-request.md) publishes the message as late.

**The attempt** (`2523bc32`). A relay said when its publisher would be answered. If the leader had published on that channel since, it logged a gap. That closed the subscriber in the case above, but left the dispatch.

**Why it was undone (B1475).** A leader cannot tell that publisher's messages from others'. A model that tested it had twelve clients publish through one proxy, with syncs of 300 ms. The subscriber was closed 10 to 19 times in 25 s, and missed up to 85 messages of 229, though none was out of order.

**What else would do.** To answer the script with `UNCERTAIN` keeps the order as promised, but throws away the reply of a script that has committed, which may hold a popped item. We judged that worse too.
To hold the reply back would pass the client's timeout, so that it runs the script again. Those are all the choices that a forwarder has. A cure needs the channel's group to hear of the message before the script commits, as a lender does, and then no such script could run while that group is down.

**Test.** `open.TestDispatchedMessageIsOvertaken`, marked as expected to fail.
