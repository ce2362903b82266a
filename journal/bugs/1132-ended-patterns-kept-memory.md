# B1132: ended patterns made an empty node answer OOM

**How it showed.** A model that tested the guards subscribed to 30,000 patterns with one prefix, ended all but one, and went on to the next prefix. With 190 patterns left, the node used 437 MiB and refused writes.

**Cause.** The fix of B782 shrank the map of topics, but not the set of each prefix, nor any map of the listener, which has one for each slot.

**Fix.** All of these delete through `shrink.Delete`, which the front end and the client now share.

**Tests.** `audience.TestEndedPatternsKeepNoMemory` and `pubsub.TestAListenerKeepsNoMemoryForEndedSubscriptions`.

**Cost.** A listener has 128 KiB more of counters.
