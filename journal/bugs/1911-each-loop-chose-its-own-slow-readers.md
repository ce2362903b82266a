# B1911. With several loops, slow readers kept the pool of replies for longer

**Found by:** CI, in an old test that now ran with [several loops](../client-loops.md). It was never in a release.

**Cause.** When a client is refused a reply, the largest slow readers lose their connections until half of the pool is free. Each loop sorted only its own, and the first to tick freed enough.
We think that the same few hosts then paid again and again, so that those in the other loops were seldom put on probation.

**Fix.** Each loop reports its slow readers, and the last to do so chooses among all of them.

**Test:** `front.TestSlowReadersGiveUpThePoolOfRepliesAndCannotTakeItAgain`, which is unchanged. It gives up after 20 rounds, which took 6.2 s in CI. It needed 3.9 to 4.9 s before the fix, and 2.2 to 3.0 s after it, in about a dozen runs each.

**Cost.** None.
