# B1414: a subscriber that was leaving got a message twice

**How it showed.** Found by a model that tested the fix of B1212. One client's `UNSUBSCRIBE` waited for another channel's leader. A second client's slow `SUBSCRIBE` caught up on a message, and the first got it again. That needed no fault.

**Cause.** The listener [notes how far a topic had got](1210-twice-after-subscribing-again.md) when its last subscriber left. It did so only once the leaving was confirmed, though the topic could gain a subscriber before that.

**Fix.** It notes that at once, and again for each message that it passes on while the topic has no subscriber.

**Test.** `pubsub.TestASubscriberThatComesBackGetsNothingTwice`. The tester's script with no fault failed 3 runs of 7 before, and neither of 2 afterwards.

**Cost.** The second client does not catch up on what the first has heard, as with any channel that has another subscriber (B1411).
