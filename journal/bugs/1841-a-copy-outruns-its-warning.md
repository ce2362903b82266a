# B1841: a write runs twice if its node is killed, and its client resends it at once

Releases 1.0 and 1.1 have this bug too, as Redis does. The manual has always said so.

**How it showed.** 32 threads of redis-rb sent `INCR`s through HAProxy to five nodes. When one of those was killed, one to six writes ran twice.

**Cause.** The kernel closes a dead process's connections, so its clients do not wait for their timeouts. redis-rb resends within a millisecond, while [a witness](../copies-at-another-node.md#witnesses) warns only once the write is 0.5 to 0.7 s old.

A frozen node's write has no warning either in these rarer cases:

- both its witnesses have stopped too, or it has just started and has none yet;
- the second node does not hear them, or they have over 1,024 warnings;
- the client resends after more than 12 s, or resends only the end of a pipeline.

**Why it is open.** It can be cured. But any node may get the copy a moment after the death, so each would have to know every other's unanswered writes, and hold a write that equals one until that node has spoken again.
That is a message to every node in each turn, and a round trip more for each write to a busy counter. A cheaper design would hold all writes for 0.2 s whenever a node sees a peer's connection end, while the witnesses warn at once. That end would have to be seen by the loop that serves clients, or the copy could still come first. Neither was built.

**Test.** `resends.TestAWriteWhoseNodeIsKilledRunsOnce` is marked.
