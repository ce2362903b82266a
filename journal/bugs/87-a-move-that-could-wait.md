# B87: a group gave up its spread over zones for a move that could wait

**How it showed.** Found by a review of [B81](81-mixing-during-an-outage.md)'s fix. If a node went down after old cells had begun to be mixed, a group that would have outlived any zone
was sent to nodes of which one zone had three, until that node was back.

**Cause.** A group takes a live node in any zone before one that is down. B81 kept the mixing from beginning during an outage, but the harm is done by each move, whatever brought it on.

**Fix** (`StartMoves`). While a node that is to stay is down, no group gives up its spread, unless one of its members is leaving. B81's special case is deleted.

**Test.** `controller.TestMixingCostsNoGroupItsSpreadWhileANodeIsDown`.

**Review.** An independent AI model that tested the fix found that it also kept three nodes, one of them dead, from growing onto two more in one zone, and so left them one failure from stopping.
A move that adds members is no longer held back (`placement.TestAGroupWithADeadMemberGrowsOntoAnyZone`).

**Cost.** Such a group stays where it is, and counts as unsettled, until the dead node is back, removed or replaced.
