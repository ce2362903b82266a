# B1126: Celery's callers waited for ever after a short cut between their proxy and a node

**How it showed.** Found by a model that tested the fix of B812. After 19 such cuts, 29 of 2,560 calls had not heard of their stored results.

**Cause.** The subscription waited for TCP to resend it, while the task ran by way of other nodes. Its source stayed the same, so nothing was repeated.

**Fix and test.** They are those of [B1121](1121-a-result-before-its-subscription.md). That was not enough at first: the `SUBSCRIBE` can wait behind the last result's `UNSUBSCRIBE`, so its age counts from its arrival.

**Cost.** It is that of B1121: such a subscription takes one more round trip.
