# B1210: a connection that pipelined `UNSUBSCRIBE` and `SUBSCRIBE` got messages twice

**How it showed.** Found by a model that tested the fix of B1126. With no fault, 2,351 of 5,102 messages were repeats.

**Cause.** That fix dates a subscription from its arrival, when the old one was still delivering.

**Fix.** The listener notes the place at which a topic lost its last subscriber, and repeats nothing up to there.
A note in the connection was rejected: one that comes back can also share the repeats of another's slow subscription.

**Test.** `pubsub.TestASubscriberThatComesBackGetsNothingTwice`.

**Cost.** After every 4,096 topics, the notes are merged by slot. A subscription to the same slot that is unconfirmed just then may catch up on less.
