# B2: a founder's old disk sold a sold seat

**How it showed.** A single node grew into five. Its disk was then restored to when it was alone, and its machine rebooted. Beside four nodes
that were up, it elected itself and sold a seat again. It then rejoined with its own entries in place of the committed ones, so the replicas differed for good.

**Cause.** A reboot raised no doubt in a sole voter, since nobody could clear it. It asked nobody, and led a term that it had led before. Raft
takes one position for one entry, so the two logs seemed to match.

**Fix.** Rule R8 in [spec/](../../spec/README.md). Both exceptions for a sole voter are deleted: it is a suspect like any other, and one of one is never a quorum.

- *It asks.* A cluster's only node vouches for itself once it has listened for 2 s, every address in `--join` has shown its map, and nobody has had a newer one.
  It listens after a mere restart too, since a directory that was left on another machine has its witness.
- *Histories have names.* Such a vouch begins a lineage, which every message carries. Replicas of two lineages neither follow, count nor admit each other.
  A sole leader asks every node that its map comes to name, and stops at the first report of another history.
- A history remembers where it left each of its last 64 lineages. A replica whose whole log lies before that point is just old, and an empty one takes its place. Any other is kept for the operator.

The model finds the bug without `SoleVoterIsDoubted`, and [lineage.murphi](../../spec/lineage.murphi) shows each part of R8 to be needed.

**What cannot be mended.** Take a single node with no `--join`, and copy its directory.

1. It loses power, and starts again. Nobody calls, as there is nobody.
2. It grows into five, which sell a seat. It is cut off from the others, the copy is restored, and it reboots. Nobody calls, as nobody can.

Its disk, its flags and its input are the same in both. If it serves in the first, it serves its past in the second, until it meets another node. The only
way out is to have every single node wait for an operator after every reboot. An address in `--join` makes the runs differ, and then it waits. (With its witness, it asks
those addresses but does not wait for them.) `OnlyIfReached` is this case in the model, and `sim.TestAnOldFounderThatNobodyReaches` is marked as expected to fail.

**Tests.** `disks.TestAFoundersOldDiskAmongFourThatAreUp`, the original case; `disks.TestAFoundersOldDiskThatReachesNobody`; `sim.TestAnOldFounderHearsOfItsCluster`,
`sim.TestAFounderGoesBackToTheMachineWhereItWasAlone`; `consensus/lineage_test.go`. Random runs no longer spare a sole founder's disk, and half of those that begin with one node grow and then roll it back.

**Cost.** A single node serves 2 s later after each restart. After a reboot it waits for an operator if `--join` names an address at which no member answers, or if its map has another node and a group has not yet
reached three voters. The peer protocol is 8: each message has the lineage, which is one byte, or five to six in a cluster that once rebooted as a single node. The directory's format is 6.
One of format 5 is read as it is, and marked at the first start; an earlier version then refuses it, untouched.

**Review.** An independent review found these holes, all mended.

- *An only copy was deleted.* Lineages were ordered by a count, and the earlier gave way. So if a cluster had grown from an old copy, the newest directory was emptied once it was put back.
  Now the other history must hold the whole log (`TestASoleLeaderStopsOnHearingOfAnotherHistory`). That also keeps a sole voter from stopping at a report from its own past (`TestItsOwnPastDoesNotStopASoleVoter`).
  The model finds it without `GivesWayByAncestry`.
- *A stale read.* A directory that was left behind, with its witness, stood after 2 s though it was hearing from its cluster, if their map took that long to save (`sim.TestAFounderThatHearsOfANewerMapGoesOnListening`).
- *An earlier version* took a lineage for damage, and would set the store aside (`disk.TestADirectoryOfTheLastFormatIsReadAndMarked`; tried with the real one too).
- *Maps mixed.* A stray that admitted nodes of its own could give the true cluster its map (`news.TestOnlyAMapOfTheSameHistoryIsAdopted`).

Such a stray and its nodes still go on as a second cluster after they meet the first, as neither can show that it is the true one. That is part of the case that cannot be mended
(`disks.TestAnOldFounderWithNodesOfItsOwnStops`, marked as expected to fail).

A second review read those mends, and found two more stale reads from a directory that was left behind. It stood after 2 s if its map already had a newcomer, or if it was cut off after hearing
of a newer map. Now any sole voter that has heard of one listens until it has it (`sim.TestAFounderThatHasHeardOfANewerMapWaitsForIt`). The cost: if a founder crashed just before saving a map,
and the only node that has it goes for good between calling and passing it on, the founder needs another restart.

An ancestry goes by index, and R8 now says what that assumes. Where it failed, a stray could have had the true cluster's replicas delete their logs. Now no sole voter's word does that
(`TestASoleVotersWordDeletesNoLogOfALargerGroup`). By reading, such a stray takes the cluster's reports for its own past.

A third review read those mends, and found no new bug in them: a node that has left never comes back under its number, so an honest group needs no report that is now ignored. It showed three more holes.

- *Mended: maps mixed again.* A removal erased the node's nonce, so the map of a stray that had admitted and removed nodes passed for the cluster's, whose nodes would then stop as removed.
  The nonce now stays, at some 30 bytes of map for each removed node (`news.TestTheMapOfAStrayThatRemovedItsNodesIsNotAdopted`). Removals made by an earlier version still have none.
- *Open: lost data.* A stray that served on in the cluster's lineage, rebooted and admitted nodes makes true replicas give up their logs (`consensus.TestAStrayWithNodesOfItsOwnDeletesNoLog`, marked as expected to fail).
  Left to try: a hash of the log in each fork; or let only a sole voter give up its log, and leave any other for the operator.
- *Open: a stale read.* A directory that was left behind gets the newer map, hears from none of the nodes in it, and stands 2 s later (`sim.TestAFounderWhoseMapShowsThatItsGroupsGrewDoesNotStand`, marked likewise).
  Left to try: a sole voter turns amnesiac if its map has ended a move that its log lacks (M2). That must spare a log that is not yet applied, and one that an operator has vouched for by force.

**Review.** An independent review read every use of a nonce, and found no new bug in keeping that of a removed node. A removed directory that is put back is known by its number and name, as before, and
`init` reads only first maps and the nonces of empty nodes. Maps are stored and gossiped whole, so a nonce that an earlier version erased stays erased in every later map, and `Adopt` accepts those.
The review ran the unit tests of `news`, `placement` and `controller`, and no real processes.
