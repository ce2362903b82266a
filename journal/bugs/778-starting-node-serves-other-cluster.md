# B778: a starting node served another cluster's clients

**How it showed.** It was found by a model that tested the guards. A new script that arrived just before a node had its cluster was run and confirmed there. A subscriber that came then got the cluster's messages for good.

**Cause.** `checkCluster` passes a command while the node has no cluster. `dispatch` then refused it only if the node still had none, and subscriptions were never checked again.

**Fix.** `dispatch` turns away every call of a connection whose cluster has not been checked, and the commands that subscribe get `CLUSTERDOWN` until the node has a cluster.

**Test.** `front.TestAScriptFromBeforeTheFoundingDoesNotRunAfterIt` and `TestNobodySubscribesBeforeTheFounding`.

**Cost.** A subscriber must try again if its node is still starting.
