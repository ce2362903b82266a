# B44: `init` on every machine at once makes five clusters

**How it showed.** Each machine ran `init` with the same addresses in an order of its own. Each node ended in a cluster of its own, and none could serve until all were wiped.

**Cause.** The first address decided between two `init`s, and each had a different first.

**Fix.** The node with the least nonce decides, which is the same one in any order and under any spelling of the addresses. The other `init`s are refused there, before they have changed anything.

**Test.** `founding.TestTwoInitsFoundOneCluster`.

**Cost.** None. Two `init`s that are given different, overlapping sets of nodes at the same moment can still divide them, so that one of the clusters never serves, and its nodes must be
emptied. No data is lost. `founding.TestInitsOnOverlappingNodesLeaveNoneStuck` is marked as a known bug; to mend it, `init` would have to reserve every node before it founds on any.

**Still open.** Only the process that `init` asked may found. If half or more of a group's founders end before their first frames are saved, it never has a majority, `init` does not
succeed, and every node must be emptied. `founding.TestFoundersThatEndBeforeTheirFirstFramesFoundLater` is marked as a known bug. To let a later process found would be wrong: a `member` file
with no replicas beside it is also what a founder leaves that has voted and then lost its `store`. And to save the replicas first only moves the moment, as founders may end before they have saved anything.

**Review.** An independent review found no order in which `init`s on the same nodes divide them, and wrote the test for overlapping ones.
