# B03: `init` founds a second cluster beside a healthy one

**How it showed.** A founder lost its disk, and its start script ran `init` again. If the survivors' calls came late, or it had
another name, it founded an empty cluster, which sold the sold seats again. Both stayed green for good.

**Cause.** An empty node heeded only calls for its own name, and `init` did not wait for it to try its seeds. Once founded, a cluster
only logged the other's calls.

**Fix.**
- *Before* (`cluster/former.go`). Any call for a node at this address, and any seed that has a cluster, makes the node refuse. It asks all its
  seeds before it answers `init`. It still joins only a cluster that calls it by name, or that a seed belongs to.
- *After* (`cluster/second.go`). A node that a stranger calls asks it what it misses, and a founder asks its seeds. It stops if that cluster serves, is older, and
  misses nodes in the place of most of the founders, unless its own has been restored. The map records when and where it was founded.
  A node that stops keeps its data, notes the reason on disk, gives it to operators, and tells each member that calls, which stops too.
- The help of `init` no longer calls a repeat harmless.

**What cannot be mended.** In each pair, the new cluster's nodes start empty, with the same flags, and get the same messages.

| It should refuse or stop | It should serve | So |
|---|---|---|
| A wiped founder has no seeds, and is cut off | A new machine is given its first `init` | It serves until the cut ends. A longer wait only needs a longer cut |
| Three of five are wiped, and a script runs `init`. The other two call later | Three disks were lost, and the operator starts afresh. The other two are switched on later | A cluster that serves nothing stops nobody |
| `init` is given one wiped node and two new ones | One of three new machines has the address of another cluster's dead node | Fewer than most founders stop nobody |
| All founders are wiped nodes of a cluster that serves | All are new, with the addresses of dead nodes that a serving cluster has not removed | It stops: that loses nothing and can be undone, and a seat sold twice cannot |

Which is older goes by the clocks of the two `init`s, unless the founding process still runs: it has held its address since before the founding.
Clusters with different credentials cannot hear each other, and one that an earlier version founded has no record of its founders, and never stops.

**Tests.** In `cluster`: `TestANodeThatIsCalledByAnotherNameFoundsNoCluster`, `TestANodeWhoseSeedHasAClusterFoundsNone`, `TestOnlyASecondClusterStops`,
`TestAStoppedNodeStopsOnlyItsOwnCluster`. In `e2e`: `TestNoSecondClusterSellsTheSeatsAgain`, `TestAllOfASecondClusterStopsForGood`,
`TestASecondClusterLearnsOfTheFirstFromItsSeed`, and `TestStatusTakesNoOtherClustersWord` for a stale cluster that must stop nobody.

**Cost.** `init` waits up to 2 s for a silent seed, and is refused at an address that another cluster still calls. The map, the hello and a leader's
condition gain fields, which earlier versions ignore; such a version also ignores the file `stopped`.
