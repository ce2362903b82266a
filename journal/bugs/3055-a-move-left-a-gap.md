# B3055: adding nodes left a gap in the archive

A model that tested the archive grew a healthy cluster from five nodes to ten. The archive lost 168 writes in our run.

**Cause.** A leader that handed over shipped nothing more, and its successor in the new cell had a log that began at a snapshot. All five old replicas were deleted before any poll had told them of the hole.

**Fix.** A former leader ships all that it has applied. That alone would leave the entries in one node's memory, so rule A12 of [the specification](../../spec/archive.md) also keeps the last old voter until the archive has them, for a minute at most. A new replica also keeps its log from its start, and not only from its shipper's first look.

| Option | Verdict |
|---|---|
| Keep a replica that has moved off until the archive has its entries. | The map no longer lists it, so it gets no polls about the group, and a node that is being removed would exit with them. |
| Count a learner as caught up only once the archive has reached its snapshot. | Every repair of a dead node would wait for the place. |
| **Keep the last old voter.** | Chosen. A move that keeps any old member never waits, so nor does a repair. |

**What we got wrong.** At first the leader did not wait for a voter that seemed down. One seed in 40 then had a gap, and so did each seed that we tried once a restart in the scenario took a second. A voter that is restarting still has the entries, so the leader now waits for it too.

**Cost.** A move to all new nodes waits for the archive to catch up, or for a minute while the place is down. Nothing changes on the path of requests.

**Tests.** `sim.TestAMoveToAnotherCellMakesNoGap`, `sim.TestAMoveWhileThePlaceIsDownMakesNoGap`, which has a planted bug, and `sim.TestAMoveEndsThoughThePlaceStaysDown`.
