# B1841: a write ran twice if its node was killed, and its client resent it at once

Releases 1.0 and 1.1 have this bug too, as Redis does.

**How it showed.** 32 threads of redis-rb sent `INCR`s through HAProxy to five nodes. When one of those was killed, one to six writes ran twice.

**Cause.** The kernel closes a dead process's connections, so its clients do not wait for their timeouts. redis-rb resends within a millisecond, while [a witness](../copies-at-another-node.md#witnesses) warns only once the write is 0.5 to 0.7 s old.

**Fix.** The other nodes see the death before any client can, and hold all writes for 0.2 s. Meanwhile the witnesses tell them what was unanswered. See [the decision](../a-node-that-is-killed.md).

**Cost.** Writes at plain addresses wait for up to 0.3 s when a node dies, and each node refuses one equal write for each that was in doubt. What was left was [B2010](2010-no-witness-speaks-in-time.md), whose fix has replaced this one.

**Tests.** `resends.TestAWriteWhoseNodeIsKilledRunsOnce`, `resends.TestWritesThatAreResentTheMomentTheirNodeDiesRunOnce`, `sim.TestWritesRunOnceWhenTheirNodeIsKilled` and `tcp.TestAConnectionThatEndsFirstIsSeenToEndBeforeTheOthers`.
