# B2292: a starting node seemed well for a moment, and then refused a job queue

**How it showed.** `TestABusyWorkerAtAPlainAddressOutlastsARestartOfItsNode` failed once in CI. A program that had reconnected to a restarted node got `CLUSTERDOWN this node is cut off`, and exited. That is [B1822](1822-a-node-that-had-just-started-refused-a-queue.md) again.

**Cause.** B1822's fix lets such a command wait while the node has been in trouble ever since it started. But a node's first view is a guess from the map, in which every node is up.
So between reading its disk and its first look at the gossip, it had no trouble. A tick or a command in that moment, which is usually under a millisecond, ended the waiting for good.

**How we made sure.** With a pause of 60 ms before the first look, and 260 before the gossip starts, the test failed in six runs of six with the same error. With the fix and the same pauses it passed six of six.
A first try with pauses of 1.2 and 1.5 s showed nothing. We suppose that the peers had called the node by then.

**Fix.** The node is starting until it has looked once.

**Test.** `node.TestANodeThatHasOnlyReadItsDiskIsStillStarting`.

**Cost.** None.
