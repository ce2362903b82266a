# B1623: while a move waits, a node with a damaged store does not get that group back

**Partly open.** A model found it on real processes, beside [B1622](1622-a-successor-is-ready-too-soon.md).

**How it showed.** Two groups had set out for a cell that was down. Two old nodes restarted with damaged stores, and said that they were ready. The loss of one more node stopped both groups.

**Cause.** A leader lets in a new replica only on a node where the group is to be. And readiness excused a voter that was to leave, however long the group still needed it.

**Fix.** Such a node is not ready while the leader lacks it as a voter. The reason says to bring back or remove the nodes for which the move waits.

**Test.** `cluster.TestNotReadyWhileAGroupThatIsLeavingLacksThisVoter`.

**Cost.** The node stays unready until the move has replaced it or been sent back.

**Still open.** The group is a replica short until then. To rebuild one that is to leave would change the rules of membership and their model, and was not tried.
`membership.TestAVoterThatLostItsStoreIsReplacedWhileItsMoveWaits` is marked.
