# B1122: a subscription that was confirmed early missed a message, and was never closed

**How it showed.** Found by a model that tested the fix of B950.

**Cause.** It was closed only once all the slots of the first `SUBSCRIBE` that had named it had leaders. One that nobody wanted any more never got one.

**Fix.** Each topic goes by its own slot, and a pattern by the first of its missing slots to be found.

**Test.** `pubsub.TestEachEarlySubscriptionEndsWhenItsOwnLeaderKnows`.

**Cost.** A pattern's subscriber can be closed once for each group that comes back.
