# B950: a subscription that was made during an outage missed the first messages after it

**How it showed.** A model that read the fix of B812 found it. `publishing.TestASubscriberMayComeBeforeItsNodeHasACluster` had to repeat its `PUBLISH` until that reached subscribers who had long been confirmed.

**Cause.** `SUBSCRIBE` is confirmed after 1.6 s even if the channel's leader is out of reach. A publisher can then reach the next leader first.

**Fix.** Such a subscriber is closed once the leader knows of it. Closing it at once would have it reconnect in a loop for the whole outage.

**Test.** That test now expects the closing, and that a new subscription gets the message.

**Cost.** A client that subscribes during an outage must reconnect once.
