# B1622: a successor was ready while a moving group lacked its predecessor's replica

A model found it on real processes, while it tested the operator's procedures.

**How it showed.** A second cell joined, and went down just as two groups had set out for it. The old nodes were then replaced under their own names, each only once `/readyz` was 200 everywhere.
No successor got a replica of those two groups. After the third they had no majority, and after the fifth no copy.

**Cause.** A successor takes its predecessor's place only in groups that were to stay there. A group that is leaving makes up for the lost replica by finishing its move, but readiness ignored such a group.

**Fix.** A node is not ready while any group that has slots, or the map, may still count on its predecessor. The reason says to bring back or remove the nodes for which the move waits.

**Test.** `cluster.TestNotReadyWhileAMovingGroupStillHasThePredecessor`.

**Cost.** A successor is ready only once the groups that were leaving its predecessor have arrived. Until then those are a replica short, as they were before. Such a move is not sent back by itself.
