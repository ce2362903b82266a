# B2010: a write runs twice if its node stops, and no witness speaks for it in time

This was what was left of [B1840](1840-a-frozen-node-warns-nobody.md) and [B1841](1841-a-copy-outruns-its-warning.md). Releases 1.0 and 1.1 have it too, as Redis does. We found it by reasoning, and showed the first case.

**Cause.** A client resends a write at another node's plain address, and that node has no mark of it, because:

- both witnesses have stopped too, or are out of reach, or one of the nodes has only just started;
- the copy comes over 12 s after the node died or woke, or after two minutes of its silence, as when a client waits for TCP to give up on a machine that has lost power;
- the first node has frozen and not died, and the client resends only the end of a pipeline, or there are over 1,024 warnings;
- the copy overtakes the end of the dead node's lifeline, as when that packet is lost, or the nodes do not run on Linux;
- the node was killed while a pipeline was being sent in pieces, or its client threw away a reply that had reached it.

**Fix.** The group's log now has a tally of each write that is open at a plain address. A write that equals another node's runs only once that node has vouched for its clients. [The spec](../../spec/tallies.md) has the rule, and [the journal](../copies-at-the-leader.md) the reasons.

**What it does not cover.** A group forgets after two minutes. A client that throws away a reply is [B1730](1730-a-reply-crosses-a-timeout.md), and a pipeline in pieces is [B1788](1788-a-pipeline-in-pieces-runs-twice.md).
Only a warning covers the start of a pipeline that lies over 65,536 writes back, so that runs twice if it is resent to a node which has restarted too.

**Cost.** Writes at plain addresses take more CPU time, and a counter that several nodes share is much slower. [The journal](../copies-at-the-leader.md#winning-some-of-the-cost-back) has the figures.

**Tests.** `sim.TestAWriteWhoseNodeIsKilledWithItsWitnesses`, which was marked, `sim.TestWritesRunOnceWhenAllNodesAreKilled`, `sim.TestAWriteThatArrivesAfterItsCopy` and `resends.TestAWriteThatIsResentAfterAllNodesWereKilledRunsOnce`.
