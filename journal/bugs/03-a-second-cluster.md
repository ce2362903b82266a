# B3: `init` founded a second cluster beside a healthy one

What this page leaves open ended when [clients began to name their cluster](../naming-the-cluster.md). Found by an independent review of `8d8a9ea`.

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

**What cannot be mended.** In each pair, the cluster's nodes start empty, with the same flags, and get the same messages.

| It should refuse or stop | It should serve | So |
|---|---|---|
| A wiped founder has no seeds, and is cut off | A new machine is given its first `init` | It serves until the cut ends. A longer wait only needs a longer cut |
| Three of five are wiped, and a script runs `init`. The other two call later | Three disks were lost, and the operator starts afresh. The other two are switched on later | A cluster that serves nothing stops nobody |
| `init` is given one wiped node and two new ones | One of three new machines has the address of another cluster's dead node | Fewer than most founders stop nobody |
| All founders are wiped nodes of a cluster that serves | All are new, with the addresses of dead nodes that a serving cluster has not removed | It stops: that loses nothing and can be undone, and a seat sold twice cannot |
| It is the second, its `init` had a clock that was behind, and it has been restarted | It is the first. Its founder was started without its volume, where a script founded another, which grew; then the volume was mounted | The clocks decide, so a wrong one may spare a second, or stop a first that was away like this |
| It has new addresses, has grown and been restarted, and then its seed answers | Its seed was a node of its own, which the founder never reached under that spelling, and has passed to another cluster with like names | A cluster that has grown asks no seeds after a restart |
| Its founding process still runs, its `init` had a clock that was behind, and then its seed answers | It is the first. A seed never joined it, and has passed to a younger cluster that misses nodes of its founders' names | It stops, whatever the clocks say |
| The first calls with other credentials | Somebody calls who has none | It believes neither |
| An earlier version founded it on wiped nodes | An earlier version founded it elsewhere, and it has moved to dead nodes' addresses | Its map does not say where it began, so it never stops |

No clock is used while the founding process still runs. It has had its address since before the founding, so a cluster that misses a node there is the older; a seed's is only taken to be.

**Tests.** In `cluster`: `TestANodeThatIsCalledByAnotherNameFoundsNoCluster`, `TestANodeWhoseSeedHasAClusterFoundsNone`, `TestOnlyASecondClusterStops`,
`TestAStoppedNodeStopsOnlyItsOwnCluster`. In `e2e`: `TestNoSecondClusterSellsTheSeatsAgain`, `TestAllOfASecondClusterStopsForGood`,
`TestASecondClusterLearnsOfTheFirstFromItsSeed`, and `TestStatusTakesNoOtherClustersWord` for a stale cluster that must stop nobody.
`founding.TestAWipedNodeThatNobodyCallsFoundsNoSecondCluster` shows the first pair, and is marked as expected to fail.

**Cost.** `init` waits up to 2 s for a silent seed, and is refused at an address that another cluster still calls. The map, the hello and a leader's
condition gain fields, which earlier versions ignore; such a version also ignores the file `stopped`.

**Review.** An independent review found three ways to stop an innocent cluster where there was evidence against it, and one to spare a second. All are mended.
- Any node at a founder's address counted, and so did a dead founder. So once the wiped machine had rejoined the first cluster, what was left of the second could stop the first, if its
  clock had been behind; and so could any older cluster that had used the address in between. Only the founder itself counts now, while it runs there (`TestOnlyASecondClusterStops`).
- After every restart a founder asked its seeds again. If one had passed to an older cluster with like names, a mere restart there stopped this one (`TestASeedThatMayHaveBeenOurOwnStopsNobody`).
- The file `stopped` named no cluster. Left beside the first cluster's files, it stopped all of that (`TestANoteStopsNoClusterButItsOwn`).
- A founding process that met the first through a seed still went by the clocks.

The fourth pair above stands: after a power cut, a script may run `init` before the survivors are back, which looks just like a stale cluster that is switched on later. `founding.TestAStopCanBeUndone`
takes the manual's way out, through TLS. An earlier version answers no inquiry, so it stops nobody until it is upgraded. The audit had expected a wiped node with neither its name nor a seed to rejoin, which
no document promised; it now requires that `init` is refused, and that the name alone brings the node back.

A second review read those mends, and found the audit's new check as strict in all that is promised. A seed does not prove which cluster is older, so that is now among the pairs.
And as only a running founder counts, a second cluster goes on if most of its founders are down or have been replaced by the time that the first calls.
