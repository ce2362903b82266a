# B1654: a node in the minority of only some groups keeps their subscribers

This bug is open. A model that tested the fix of [B1601](1601-a-minority-kept-direct-subscribers.md) found it.

**How it shows.** Six nodes are cut three from three, so each side serves some groups. Subscribers of the other side's channels have no message after 20 s, and stay connected. The messages came once the cut had healed.

**Cause.** `View.CutOff` holds only if the node sees a majority of no group.

**Why it is open.** No fix has been tried. A node cannot tell this from a group that has stopped, and to close subscribers for that has [harmed Celery](1653-closing-lost-celery-results.md).

**Test.** `open.TestAnEvenCutKeepsSubscribers`, marked as expected to fail.
