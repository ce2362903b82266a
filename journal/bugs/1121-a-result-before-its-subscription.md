# B1121: Celery's result came before its subscription, after a short pause

**How it showed.** Found by a model that tested the fix of B812. At a proxy with no recent subscribers, 5 of 18 callers never heard of their stored results.

**Cause.** Celery does not wait for its `SUBSCRIBE` to be confirmed. Messages were repeated only if the slot had just had another source.

**Fix.** A hub gives the age of each message that it repeats. A subscription that has taken over 10 ms asks for its slot's, and gets those that are younger than itself.
Going by the last place heard was rejected: a new listener has none, and it would bring messages from before the `SUBSCRIBE`.

**Test.** `pubsub.TestASlowSubscriptionGetsWhatWasPublishedSinceItWasAskedFor`.

**Cost.** Such a subscription takes one more round trip. Patterns that need every slot are left out, and so is everything below format level 11.
