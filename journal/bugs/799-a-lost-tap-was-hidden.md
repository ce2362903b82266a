# B799: subscribers missed messages without end when a leader hung up on their forwarder

**How it showed.** Found by a model that tested publishing. Three clients with 70,000 patterns each, or one `LISTEN` with a count of 2^31-1, made other subscribers miss messages and stay connected.

**Cause.** The leader closed the forwarder's connection, for its memory or for a sum that was too large. The forwarder registered everything again, told nobody, and was closed again.

**Fix.** A forwarder caps the sum. When it has to connect anew to the same leader, it closes the confirmed subscribers of that leader's topics. That is how a client of Redis learns of a loss, and it also removes the subscriptions that did not fit. Closing them at a failover too was rejected: `redis-cli` and redis-py do not subscribe again, and they are promised to outlast one. So B812 stays open.

Since [B1025](1025-closing-lost-celery-tasks.md), the leader repeats what was missed. Subscribers are closed only if it cannot, or if it hung up before it had confirmed them.

**Test.** `publishing.TestASubscriberMissesNothingIfItsLeaderHangsUpOnItsForwarder` and `TestALargeCountOfSubscribersHarmsNoOtherSubscription`.

**Cost.** Modest subscribers are closed together with greedy ones of the same user and address. So are those whose leader restarts and leads again.
