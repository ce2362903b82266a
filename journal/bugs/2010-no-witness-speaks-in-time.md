# B2010: a write runs twice if its node stops, and no witness speaks for it in time

This is what is left of [B1840](1840-a-frozen-node-warns-nobody.md) and [B1841](1841-a-copy-outruns-its-warning.md). Releases 1.0 and 1.1 have it too, as Redis does. We found it by reasoning, and only the first case has been shown.

**Cause.** A client resends a write at another node's plain address, and that node has no mark of it, because:

- both witnesses have stopped too, or are out of reach, or one of the nodes has only just started;
- the copy comes after more than 12 s, as when a client waits for TCP to give up on a machine that has lost power;
- the first node has frozen and not died, and the client resends only the end of a pipeline, or there are over 1,024 warnings;
- the copy overtakes the end of the dead node's lifeline, as when that packet is lost, or the nodes do not run on Linux;
- the node was killed while a pipeline was being sent in pieces, or its client threw away a reply that had reached it.

**Why it is open.** More witnesses, longer marks, and a testimony after a silence would each narrow it, and are not built. To close it, [every write must wait for any other node that has an equal one under way](../a-node-that-is-killed.md#why-some-timing-must-be-assumed), on a healthy cluster too.

**Test.** `sim.TestAWriteWhoseNodeIsKilledWithItsWitnesses` is marked.
