# B803: a full node dropped the messages of successful transactions

**How it showed.** Found by a model that tested queues and feeds. Transactions succeeded, but their messages never came.

**Cause.** The channel's leader was out of memory, and refused the retry record of the relayed message. The refusal was ignored.

**Fix.** Whoever fails to relay a message reports the loss to the channel's group, and the slot's subscribers are closed. Since [B1303](1303-an-overdue-message-was-overtaken.md), the publisher's reply waits for that report.

**Test.** `dispatch.TestACallIsDoneOnlyOnceItsMessagesAreSettled` and `publishing.TestAReportOfALossClosesTheSlotsSubscribers`.
The first script gives no verdict once its subscriber is closed. Its copy in `e2e/open/testdata` accepts that, excuses no change of leader, and passes. On release 1.0 that copy lost all of 100 messages.

**Cost.** All of the slot's subscribers are closed, and so are those of patterns.
