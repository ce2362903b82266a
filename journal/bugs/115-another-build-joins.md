# B115: an empty node of another build was let in

**How it showed.** Found by an independent AI model that tested the operator's tools. Empty nodes of `f1ed660` joined a cluster of a later build, and the other way round. They were given numbers, and said that they were ready.
The moves onto them never ended, and only the logs said why. No data was lost.

**Cause.** The version of the peer protocol was checked only on the streams that carry Raft. The hello before them, which also guards joining, has a version of its own, and that had stayed the same.

**Fix.** A hello and its answer now name the streams' version. A cluster gives no place to a node with another, and a node asks such a cluster for none, since an earlier build would not check.
To raise the hello's own version would have been shorter. But a wiped node would then not learn of survivors that run another build, and `init` could found [a second cluster](03-a-second-cluster.md).

**Tests.** `cluster.TestANodeOfAnotherBuildIsGivenNoPlace`, `TestANodeJoinsNoClusterOfAnotherBuildAndFoundsNoneBesideIt`. In the reproducing script, with `f1ed660` joining and with `8d8a9ea` being joined, the map now stays as it was, and the newcomers say why they wait.

**Review.** An independent AI model found two more ways in. `init` founded a cluster on mixed builds, and now refuses (`admin.TestInitFoundsNothingOnMixedBuilds`). And a member that ran the newcomer's build
passed its request on unchecked. Group 0's leader now checks that too, unless it is itself of a build from before this fix.

**Cost.** Builds that speak version 9 but do not name it count as others too. Members that run different builds still gossip; no vote or data passes between them.
