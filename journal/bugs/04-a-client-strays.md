# B4: the Go client strayed into another cluster, and `status` took another's word

What this page leaves open ended when [clients began to name their cluster](../naming-the-cluster.md). Found by an independent review of `8d8a9ea`.

**How it showed.** A retired machine ran a node of another cluster at its old address, which a client still had among its seeds.
In a rolling restart the client asked it for routes, and sold seats there that it had sold before. And `tappet status` of a dead
cluster exited 0, as a new cluster answered at three of its addresses.

**Cause.** An address was taken for a node. Only the peer port checked whom it had reached.

**Fix.**
- The client asks `CLUSTER MYID`, which ends in the cluster's mark, on every connection before it sends anything else. A node of
  another cluster is treated as one that cannot be reached.
- `Dial` polls five seeds, and all the rest unless those five promptly agree. It keeps for good to the cluster that most of those that answer belong to. A tie is an error.
- `status` names the cluster and the node in each question, and any other node refuses it. `init` and `node remove` watch only their
  own cluster. `backup` and `restore` already named the cluster in each request.

**What cannot be mended.** A new client whose only seeds that answer are another cluster's. In one run the operator meant that cluster, and
the other seeds are retired; in the other, the meant cluster is down. The client is given the same and hears the same. The same goes for one whose first five seeds, drawn at random, are all of one other cluster: to
know better, every `Dial` would have to call every seed. A stock client checks nothing, and sends a node the same bytes whichever cluster it means.

**Tests.** `dispatch.TestARedirectionToAnotherClusterIsNotFollowed`, `TestAClusterThatIsFoundedAtTheSameAddressIsAnother`,
`TestDialChoosesTheClusterOfMostSeeds`; `founding.TestAClientKeepsToItsCluster`, `TestStatusTakesNoOtherClustersWord`.
`dispatch.TestDialKeepsToItsClusterThoughMostSeedsHaveLeftIt` shows what is left, and is marked as expected to fail.

**Cost.** One round trip for each new connection. `Dial` opens five more, or one for each seed if those do not agree, and waits up to 1 s if half of them or more are silent.
A client does not follow a restore into a new cluster at the same addresses: the program must dial anew.

**Review.** An independent review found that `Dial` counted only five seeds, so among many retired ones a single stranger could win (`TestDialCountsEverySeed`); and that a
stranger with other passwords made it fail at random (`TestDialIsNotDeniedByAnotherCluster`). Both are mended. Every role may ask `CLUSTER MYID`, the mark does not depend on addresses, and `bench` drives Redis with another client.
A second review found that a seed that refused the password counted as one that did not answer, so if the meant cluster refused it and a stranger accepted it, `Dial` took the stranger.
Such seeds now count together as one more cluster (`TestDialDoesNotTakeAStrangerForItsPassword`), and a node that is merely full is not among them (`TestANodeThatIsFullDoesNotDenyDial`).
So a new password can be dialled with only once most of the seeds that answer know it.
