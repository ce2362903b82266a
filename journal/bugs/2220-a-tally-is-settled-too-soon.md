# B2220: a write ran twice if its tally was settled before its client was done with it

This was what was left of [B2010](2010-no-witness-speaks-in-time.md). Releases 1.0 and 1.1 have it too, as Redis does. The author of [the tallies](../../spec/tallies.md) took the first two cases for part of B1788, and a model that read the change showed that they can be cured.

**Cause.** A node settled a write by the clock, a moment after it had written the reply. That is not when a client stops resending.

| Case | Test, in `sim` |
|---|---|
| The start of a pipeline was answered before the rest was sent, and then its node died. | `TestAPipelineInPiecesWhoseNodeIsKilled`, `TestPipelinesInPiecesRunOnceWhenTheirNodeStops` |
| The write lay over 65,536 back in its pipeline, and the nodes that were warned of it restarted too. | `TestAVeryLongPipelineWhoseNodesAreAllKilled` |
| A cut in the network dropped the reply, and hid the end of the connection. This happened at a proxy too. | `TestWritesWhoseRepliesAreLostToACut` |
| A copy that changed nothing logged no tally. A refused `SET NX` then still took effect, through an original that the network had delayed. | `TestAWriteThatArrivesAfterItsCopyChangedNothing` |

Each of those failed before the fix. `resends.TestAPipelineInPiecesWhoseNodeIsKilledRunsOnce` plays the first on real processes.

**Fix.** Every write is open in its group's log until its node has seen that its client is done with it. [The journal](../copies-at-the-leader.md#until-the-client-is-done) has the choices, and [what is left](../incurable.md#what-is-left-of-b2220).

**Cost.** A write that changes nothing takes a commit at a plain address. For 12 s after a node has died, a write that equals one of its last answered ones waits for 0.25 s, or gets `UNCERTAIN` if it is pipelined.
