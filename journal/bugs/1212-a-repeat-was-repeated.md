# B1212: a message that was repeated for one subscription came again for the next

**How it showed.** A model that tested the fix of B1210 pipelined `UNSUBSCRIBE` and `SUBSCRIBE` over and over. About one message in a thousand came twice, with no fault.

**Cause.** The listener notes how far a slot had got when a topic lost its subscriber. That left out the messages which a leader had repeated for the topic, and those can be further on.

**Fix.** The note counts them too.

**Test.** `pubsub.TestARepeatedMessageIsNotRepeatedForTheNextSubscription`. On crowded cores the tester's script failed 8 runs of 8 before the fix, and none of 8 after it. No other tester has tried the change.

**Cost.** A listener keeps one more place for each slot.
