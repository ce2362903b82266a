# B2411: `restore --take-over` ended before all nodes served the old clients

**How it showed.** The command said that the cluster now serves the old cluster's clients. A `redis-cli` that was started right after it got `READONLY this node belongs to another cluster`.
So a script that restores and then starts its programs could fail. Nothing was lost, and it was never in a release. A model found it by following the manual.

**Cause.** The old id is a setting in the map. The command ended once group 0 had committed that, and the other nodes hear of a new map a moment later. The test hid this, because it tried until it was served.

**Fix.** The command logs in at each node with the old id, for up to 20 s, until none turns it away. It passes over a node that does not answer. `tappet config` still does not wait.

**Test.** `restores.TestARestoredClusterTakesOverTheOldOnesClients` now logs in at every node at once. Without the fix, that failed in three runs of three.
