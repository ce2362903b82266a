# B1197: a slow failover closed the subscribers of a script's messages

**How it showed.** `publishing.TestSubscriptionsOutlastFailuresAndMoves` failed once, and its output was not kept. It then passed over 150 times on crowded cores, but its failovers took up to 1.85 s.
A model that read the code found this cause, which fits. Nothing proves that it was the one.

**Cause.** At a forwarder or a Go client, a relay had only what was left of its script's time, which is usually 1.7 s in all. It was then reported as lost.

**Fix.** The script is still answered in time, but its relay goes on for up to 20 s. The client holds its other writes to that slot meanwhile, so none can publish first.
Leaving the message to [its dispatch](955-messages-of-an-unanswered-request.md) would have put it behind later ones.

**Test.** `dispatch.TestMessagesOutlastTheirCallAndKeepTheirOrder`.

**Cost.** After such a failover, writes to the channel's slot can wait for another 160 ms and a commit.
A cluster address still reports a loss after 1.7 s of its own, because its clients' requests go straight to the store, and cannot be held in this way.

**Since then,** the fix of [B1303](1303-an-overdue-message-was-overtaken.md) has replaced this one and its test. Such a script gets `UNCERTAIN`, its dispatch publishes the message, and nobody is closed.
