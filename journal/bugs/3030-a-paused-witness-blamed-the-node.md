# B3030. Nodes that had paused took a running one for frozen

**Found by:** a model that tested the forwarder.

**How it showed.** Two nodes of three paused for 1.3 s. The third then refused its own clients' honest writes, and RQ's workers exited even with unlimited patience.

**Cause.** A witness measured the node's silence by its own clock, and so counted its own pause.

**Fix.** [Tallies](../copies-at-the-leader.md) have replaced the witnesses. A node is now asked whether it vouches for its clients, and nothing is inferred from an earlier silence. The case that showed the bug passed before any further change.

**Cost.** That of the tallies.

**Tests.** `resends.TestAJobQueueGetsNoErrorWhenOtherNodesRestartOrPause` and `sim.TestAJobQueueAtAPlainAddressOutlastsAStall`.
