# B1623: while a move waits, a node with a damaged store does not get that group back

A model found it on real processes, beside [B1622](1622-a-successor-is-ready-too-soon.md).

**How it showed.** Two groups had set out for a cell that was down. Two old nodes restarted with damaged stores, and said that they were ready. The loss of one more node stopped both groups.

**Cause.** A leader let in a new replica only on a node where the group was to be. And readiness excused a voter that was to leave, however long the group still needed it.

**Fix.** Such a node is not ready while the leader lacks it as a voter. The reason says to bring back or remove the nodes for which the move waits.

**Test.** `cluster.TestNotReadyWhileAGroupThatIsLeavingLacksThisVoter`.

**Second fix.** The group was still a replica short until the move ended. A leader now also lets in a replica on the node of any voter, and swaps the two.
A node that starts without a group that is leaving it makes an empty replica to ask for that. The model of moves was changed first, and without the rule it fails on a move that waits.
The tests are `membership.TestAVoterThatLostItsStoreIsReplacedWhileItsMoveWaits` and `sim.TestAWipedVoterIsRebuiltWhileItsMoveWaits`.

**Cost.** If the move is not held up, a snapshot may be sent to a node that is about to drop it.
