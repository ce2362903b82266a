# B1600: an UNSUBSCRIBE in a failover dropped acknowledged messages

**How it showed.** A model that checked a record against every promise killed a channel's leader, published until that was acknowledged, and then unsubscribed. The confirmation came without the message, and the connection stayed open. Release 1.0 does the same.

**Cause.** The listener forgot the topic at once, and did not wait for a source that it doubted. So the new leader was never asked to repeat anything.

**Fix.** A connection that leaves stays counted until a sound source has answered one more round (`Listener.Drain`). It waits for 1.6 s at most.
To drop the topic at once and bring it back after a failure would save the round, but needs a second way of keeping topics.

**Tests.** `open.TestUnsubscribingAfterAFailover` plays the tester's script, which fails without the fix. `pubsub.TestATopicIsDrainedOnlyOnceItHasBeenHeardToItsEnd` covers the new method.

**What is left.** A model that tested the fix found [B1650](1650-a-woken-leader-confirms.md), [B1651](1651-a-follower-confirms.md) and [B1652](1652-reset-drops-messages.md). Its first form caused [B1653](1653-closing-lost-celery-results.md).

**Cost.** An `UNSUBSCRIBE` takes two round trips to the leader in place of one, and waits out a failover.
