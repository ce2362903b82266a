# B778: a starting node served another cluster's clients

**How it showed.** It was found by a model that tested the guards. A new script that arrived just before a node had its cluster was run and confirmed there. A subscriber that came then got the cluster's messages for good.

**Cause.** `checkCluster` passes a command while the node has no cluster. `dispatch` then refused it only if the node still had none, and subscriptions were never checked again.

**Fix.** `dispatch` turns away every call of a connection whose cluster has not been checked. When the node first has a cluster, it checks every subscriber before it passes on a message.

We first answered `CLUSTERDOWN` to early subscribers. That broke the test of B350, which requires that the cluster's own may come early.

**Test.** `front.TestAScriptFromBeforeTheFoundingDoesNotRunAfterIt` and `TestASubscriberFromBeforeTheFoundingIsCheckedAfterIt`.

**Cost.** None.
