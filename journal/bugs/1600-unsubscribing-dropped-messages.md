# B1600: an UNSUBSCRIBE in a failover dropped acknowledged messages

**How it showed.** A model that checked a record against every promise killed a channel's leader, published until that was acknowledged, and then unsubscribed. The confirmation came without the message, and the connection stayed open. Release 1.0 does the same.

**Cause.** The listener forgot the topic at once, and did not wait for a source that it doubted. So the new leader was never asked to repeat anything.

**Fix.** A connection that leaves stays counted until a sound source has answered one more round (`Listener.Drain`). If none does within 1.6 s, that connection alone is closed.
To drop the topic at once and bring it back after a failure would save the round, but needs a second way of keeping topics.

**Tests.** `publishing.TestASubscriberThatLeavesWhileNoLeaderAnswersIsClosed` fails without the fix, and `client.TestATopicIsDrainedOnlyOnceItsNewLeaderHasRepeatedItsMessages` covers the new method. The tester's script passes.

**Cost.** An `UNSUBSCRIBE` takes two round trips to the leader in place of one, and waits out a failover.
