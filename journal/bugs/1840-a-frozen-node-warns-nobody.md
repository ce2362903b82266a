# B1840: a write ran twice if its node froze, and its client resent it at another

Releases 1.0 and 1.1 have this bug too. It was part of [B1028](1028-a-write-outlived-its-client.md).

**How it showed.** 32 threads of redis-rb sent `INCR`s through HAProxy to five nodes. Each time one of those froze, up to four writes ran twice.

**Cause.** A node kept a copy from running by an early error, or by a warning to the others. One that has stopped gives neither, for the writes that it had sent and not yet answered.
A node that was cut off in the first half second of a pipeline had the same gap.

**Fix.** Before a node sends a write on, it announces that to two other nodes, which warn for it if it does not report an answer in time. See [the decision](../copies-at-another-node.md#witnesses).

**Test.** `resends.TestAWriteWhoseNodeFreezesRunsOnce`, `sim.TestWritesRunOnceWhenTheirNodeFreezes`, `sim.TestAPipelineWhoseNodeIsCutOffEarly` and `sim.TestAFrozenNodeCostsOneErrorForEachWriteInDoubt`.

**Cost.** A node whose plain address takes writes spends 3 to 6% of its CPU time on it. A node that is killed was [B1841](1841-a-copy-outruns-its-warning.md), and what was left of both was [B2010](2010-no-witness-speaks-in-time.md), whose fix has replaced this one.
