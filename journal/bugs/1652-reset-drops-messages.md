# B1652: RESET drops the messages that are on their way

A model that tested the fix of [B1600](1600-unsubscribing-dropped-messages.md) found it. Release 1.0 has it too.

**How it shows.** With no fault, a subscriber at the proxy sends `RESET` just after a message was acknowledged. In 810 tries of 3,000 it never got the message. Valkey lost none, and nor does a subscriber that unsubscribes first.

**Cause.** `RESET` ended the subscriptions at once, without waiting for their leaders.

**Fix.** On a connection that has subscriptions, it leaves them as `UNSUBSCRIBE` does. It logs out and changes the protocol only then.

**Test.** `publishing.TestASubscriberGetsWhatWasAcknowledgedBeforeItLeaves`.

**Cost.** Every `RESET` waits for the replies before it, and one that leaves a channel waits out an outage of its group.
