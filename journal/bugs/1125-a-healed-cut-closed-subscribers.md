# B1125: subscribers were closed after a cut of about 4 s had healed

**How it showed.** Found by a model that tested the fix of B1025. A proxy closed subscribers after 2 or 3 of 12 such cuts from one node, and Celery once lost 3 tasks.

**Cause.** After the cut, the listener went back to its old connection, which was still stuck in TCP's backoff, and was soon given up. It took that for a node which had hung up because of the subscriptions.

**Fix.** A connection that had long been silent counts as cut off, so the subscriptions go on by place at the same node.

**Test.** `pubsub.TestWhereSubscriptionsMayGoOn`.

**Cost.** None. Messages still wait until the stuck connection is given up, which is 5 s after its last word.
