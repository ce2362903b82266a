# B1822: a node that had just started told job queues that it was cut off

**How it showed.** The test of [B1820](1820-a-restart-of-a-node-ended-a-busy-worker.md) failed in four runs of four. RQ's programs reconnected to a restarted node's plain address, got `CLUSTERDOWN`, and exited.

**Cause.** A command in a numbered database waited for its node to start only if it came before the node had read its disk. One that came just after that, and before any peer had been heard, was refused.

**Fix.** Such a command also waits, within its patience, while the node has been in trouble ever since it started.

**Test.** `forward.TestAJobQueueWaitsUntilItsNodeHasHeardItsPeers`.

**Cost.** A node that starts in a minority refuses commands in numbered databases up to 1.7 s later.
