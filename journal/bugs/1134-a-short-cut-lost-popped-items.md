# B1134: a cut of 3 s lost the items of busy workers

**How it showed.** A model that tested the forwarder had workers loop on `BLPOP q 1` at a node's plain address, and cut that node off for 3 s. The pops got `UNCERTAIN` after 2.7 s, and 13 items were gone.

**Cause.** The fix of [B1026](1026-a-short-wait-lost-its-item.md) gave more time only to a pop that was already waiting at a silent node. It missed two cases. A pop's first attempt goes on a shared connection, where nobody looked for silence.
And if the node that is cut off leads the queue itself, it is not silent: it takes the item, hears nothing from its followers, and answers `UNCERTAIN`. With only the first case fixed, the script still lost one to three items.

**Fix.** A node is pinged while a shared connection is slow to answer a pop, and the same rule applies there. A pop that is answered with `UNCERTAIN` gets the same 25 s.

**Tests.** `forward.TestAPopWhoseFirstAttemptMeetsASilenceGetsWhatItTook` and `TestAPopWhoseLeaderIsCutOffGetsWhatItTook`.

**Cost.** In a lasting fault, these pops too get their error 25 s after their timeout.

**Later.** [B1181](1181-a-dying-leader-loses-a-popped-item.md) replaced these cases with one rule.
