# B3028. One node's restart made other nodes refuse honest writes

**Found by:** a model that tested the forwarder.

**How it showed.** When one node of five came back from a planned restart, others gave `UNCERTAIN` to clients that had never resent anything, and RQ's workers exited.

**Cause.** A node dropped its stand-in witness without a word. That took the node for frozen, and warned all others of its last writes.

**Fix.** [Tallies](../copies-at-the-leader.md) have replaced the witnesses, so no node speaks for another any more. The case that showed the bug passed before any further change.

**Cost.** That of the tallies.

**Test.** `resends.TestAJobQueueGetsNoErrorWhenOtherNodesRestartOrPause`.
