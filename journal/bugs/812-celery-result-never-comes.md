# B812: after one kill, a Celery caller went on waiting for a stored result

**How it showed.** Found by a model that tested the product as a new user. Twelve calls still waited over 10 s after their results were stored, in 3 of 3 runs. Kills of followers caused none, and nor did twelve planned stops of the leader.

**Cause.** Only the leader had a message, so one that it had committed and not yet sent went with it. Celery rereads a result only when its subscription breaks, and the proxy hid that.

**Fix.** Messages are logged, so the next leader repeats them. If it cannot, the subscriber is closed.
That was not enough: with frozen nodes, ten calls still hung. Celery does not wait for its `SUBSCRIBE` to be confirmed, and in a failover the result can reach the new leader first.
So a listener has that leader repeat what it has had since the old one's last word, and delivers it right after the confirmation. Holding only the repeated messages left four hangs in one run of two, so it holds the new ones too.
`pubsub.TestASubscriptionThatMeetsAFailoverGetsWhatTheNewLeaderHadFirst` covers the repeat.

**Test.** `publishing.TestSubscriptionsOutlastFailuresAndMoves` now allows no confirmed message to be missed. `TestASubscriberIsClosedIfNoNodeCanRepeatWhatItHasMissed` and `pubsub.TestAListenerInterruptsOnlyForWhatItMayHaveMissed` cover the closing.

**Cost.** [The design](../delivered-or-closed.md) has the costs.
