# B1654: a node in the minority of only some groups keeps their subscribers

A model that tested the fix of [B1601](1601-a-minority-kept-direct-subscribers.md) found it.

**How it shows.** Six nodes are cut three from three, so each side serves some groups. Subscribers of the other side's channels have no message after 20 s, and stay connected. The messages came once the cut had healed.

**Cause.** `View.CutOff` holds only if the node sees a majority of no group.

**Fix.** A listener closes the subscribers of a slot that has had no source for the time of `--subscriber-silence`. At a node, that is 15 s by default. It cannot tell a cut from a group that has stopped,
and closing subscribers in a stall has [harmed Celery](1653-closing-lost-celery-results.md), so the time is long, and a proxy does this only if it is told to.

**Tests.** `sim.TestASubscriberThatHearsNothingOfItsGroupIsClosed`, and the tester's script in `open.TestAnEvenCutKeepsSubscribers`.

**Cost.** While a group is stopped, a node closes the subscribers of its channels every 15 s, and those of every pattern that has no `{tag}`.
