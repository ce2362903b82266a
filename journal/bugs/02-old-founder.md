# B2: a founder's old disk sold a sold seat

**Closed** by [copies.md](../copies.md) and [one-or-three.md](../one-or-three.md), which deleted most of what this page describes. Found by an independent review of `8d8a9ea`.

**How it showed.** A single node grew into five. Its disk was then restored to when it was alone, and its machine rebooted. Beside four nodes
that were up, it elected itself and sold a seat again. It then rejoined with its own entries in place of the committed ones, so the replicas differed for good.

**Cause.** A reboot raised no doubt in a sole voter, since nobody could clear it. It asked nobody, and led a term that it had led before. Raft
takes one position for one entry, so the two logs seemed to match.

**The fix that stands** is [one rule](#one-rule-a-single-node-waits-too): after a reboot, a single node waits for an operator. What comes before that on this page is how it was reached, and now limits the harm of a wrong vouch.

**First fix.** Rule R8 in [spec/](../../spec/README.md). Both exceptions for a sole voter are deleted: it is a suspect like any other, and one of one is never a quorum.

- *It asks.* A cluster's only node vouches for itself once it has listened for 2 s, every address in `--join` has shown its map, and nobody has had a newer one.
  It listens after a mere restart too, since a directory that was left on another machine has its witness.
- *Histories have names.* Such a vouch begins a lineage, which every message carries. Replicas of two lineages neither follow, count nor admit each other.
  A sole leader asks every node that its map comes to name, and stops at the first report of another history.
- A history remembers where it left each of its last 64 lineages. A sole voter whose whole log lies before that point is just old, and an empty one takes its place. Any other is kept for the operator.

The model finds the bug without `SoleVoterIsDoubted`, and [lineage.murphi](../../spec/lineage.murphi) shows each part of R8 to be needed.

**What that left.** Take a single node with no `--join`, and copy its directory.

1. It loses power, and starts again. Nobody calls, as there is nobody.
2. It grows into five, which sell a seat. It is cut off from the others, the copy is restored, and it reboots. Nobody calls, as nobody can.

Its disk, its flags and its input are the same in both. If it serves in the first, it serves its past in the second, until it meets another node. The only
way out is to have every single node wait for an operator after every reboot. An address in `--join` makes the runs differ, and then it waits. (With its witness, it asks
those addresses but does not wait for them.) That case stayed open, as `sim.TestAnOldFounderThatNobodyReaches`.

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

A second review read those mends, and found two more stale reads from a directory that was left behind. It stood after 2 s if its map already had a newcomer, or if it was cut off after hearing
of a newer map. Now any sole voter that has heard of one listens until it has it (`sim.TestAFounderThatHasHeardOfANewerMapWaitsForIt`). The cost is [B69](69-a-sole-voter-waits-for-a-map.md).

An ancestry goes by index, and R8 now says what that assumes. Where it failed, a stray could have had the true cluster's replicas delete their logs. Now no sole voter's word does that
(`TestASoleVotersWordDeletesNoLogOfALargerGroup`). By reading, such a stray takes the cluster's reports for its own past.

A third review read those mends, and found no new bug in them: a node that has left never comes back under its number, so an honest group needs no report that is now ignored. It showed three more holes.

- *Mended: maps mixed again.* A removal erased the node's nonce, so the map of a stray that had admitted and removed nodes passed for the cluster's, whose nodes would then stop as removed.
  The nonce now stays, at some 30 bytes of map for each removed node (`news.TestTheMapOfAStrayThatRemovedItsNodesIsNotAdopted`). Removals made by an earlier version still have none.
- Lost data, and a stale read: see the three rules below.

**Review.** An independent review read every use of a nonce, and found no new bug in keeping that of a removed node. A removed directory that is put back is known by its number and name, as before, and
`init` reads only first maps and the nonces of empty nodes. Maps are stored and gossiped whole, so a nonce that an earlier version erased stays erased in every later map, and `Adopt` accepts those.
The review ran the unit tests of `news`, `placement` and `controller`, and no real processes.

## Three rules in place of the cases

Each review had found another hole, so the cases gave way to rules. The first two are in R8, and the model needs both (`OnlyASoleVoterGivesWay`, `AwaitsAnswers`).

1. *No group of several gives up a log on another lineage's word.* A stray with nodes of its own had made true replicas do so. Now only a sole voter does, and only if its own map
   is ahead of its log (`consensus.TestAStrayWithNodesOfItsOwnDeletesNoLog`). The exception for a sole voter's word is deleted.
2. *A sign that the disk is old holds for the whole node, and no timer ends it.* A directory that was left behind had stood 2 s after it got the newer map, though nobody in it answered
   (`sim.TestAFounderWhoseMapShowsThatItsGroupsGrewDoesNotStand`, `sim.TestAFounderRemembersThatItsMapIsAheadOfItsLog`). It also served any group that had yet to grow, since nobody had a replica to
   say otherwise (`sim.TestAnOldFounderServesNoGroupThatHasYetToGrow`).
3. *Two branches of a cluster never connect, and the later one stops.* Each end of a connection names the last node of its map, and the longer map checks it. Before, the stray could even have a true
   node exit, as a copy of its own node of that number. The rule for stopping is [B3](03-a-second-cluster.md)'s, so a branch that does not serve, or that grew later, stops nobody
   (`disks.TestAnOldFounderWithNodesOfItsOwnStops`, `cluster.TestOnlyTheLaterBranchStops`, `cluster.TestABranchAdmitsAndStopsNoNodeOfTheOther`).

**Cost.** A disk from before its cluster shrank to one node, rebooted and grew again no longer catches up by itself, and must be emptied. B69's wait is more common. A hello and its answer have one more field, and so has
each node that joins; an earlier version ignores them. Which branch is the later goes by a clock, and if an earlier version grew both, neither stops.

**The two arguments, checked again.** The two runs above hold: the old disk was written before anything that could tell them apart, a reboot leaves no witness, and nothing arrives. The same runs, with an address in `--join`
at which nothing answers, show why a single node must then wait: in the first the address is dead, and in the second it is cut off. To serve in the first, as a single node is otherwise promised to, is to give a stale read
in the second. Here the operator has named somebody to ask, so the node waits, and says so.

**Review.** An independent review of the three rules found three holes, all mended.

- *A stale read.* The other sole voters were told that the disk is old only at the next tick. If the node crashed before that, the group that had noted it caught up and showed nothing again,
  and the others served their past. All now go into one write (`sim.TestAnOldFounderForgetsNoSignInACrash`).
- *A replica that never came back.* An old sole voter that was held back, and that followed a leader which then dropped it, never missed that leader. So it asked nobody, and stayed held back
  (`consensus.TestASoleVoterThatIsHeldBackStillMissesItsLeader`).
- *A wrong clock could stop the true branch.* Each branch was dated by its first joiner, so a new machine that thought it was 1970 made the stray the elder. Now the node that lets it in gives the date,
  and that is the same node, at the same address, in both branches (`cluster.TestAJoinersClockDoesNotDateItsBranch`).

No rule can do without that one clock. Copy a single node's directory twice. Let one copy grow, then the other, and then start the first again in the founder's place. Had the two grown in the other order, every disk and message
would be the same but for the dates. In the one run the branch that has the founder is the true one, and in the other it is the stray. So if that clock is set back between the two, the wrong branch can stop, or neither.
A stop deletes nothing and can be undone.

By reading, maps fork after `vouch --force` only if a committed map was lost, which the guide's conditions exclude; the controller builds on the newest map that it has heard of, and not on the stored one.
Clusters that `8d8a9ea` and `f1ed660` had grown from one node and then shrunk, with one node on an old map, started and grew again after an upgrade.

**Review.** An independent review of those mends found two more stale reads, both mended.

- *Answers were taken for proof.* A directory that was left behind got the newer map, and stood once everybody in it had answered. But a newcomer has no replica for its first 2 s, then an empty one, and a
  node that the group has left again has none either; since the last mend, that one answered too. None has anything to show. The map itself does: maps are made in group 0, so that group's sole voter has them all in its log.
  If the node has a later one, the disk is old, whoever answers, and also after a restart (`sim.TestAFounderThatIsGivenAMapThatItNeverMadeIsOld`, `sim.TestAFounderKnowsItsOwnMapInEntriesThatItHasYetToApply`, each with a planted bug;
  `disks.TestAnOldFounderMeetsANewcomerThatHasNothing`). A single node stores the map that its group 0 has lost, or it would need a forced vouch at each start (`controller.TestASingleNodeStoresTheMapThatGroup0HasLost`).
  The cost: a single node whose `store` is older than its `member` now waits for `vouch --force`.
- *A leader could hand it the lead,* taking it for the copy that had caught up. It then elected itself, however it was held back (`consensus.TestASoleVoterIsHandedNoLead`).

**Review.** An independent review of that rule found two more stale reads, on real processes and beside a node that was up. Both are mended, and the model needs the rule (`ChecksMap`, `ChecksMapOnHearing`).

- *A copy from the first second* of a cluster has no map in its log, and was not judged. No map means the first (`sim.TestAFounderFromBeforeItsSecondMapIsOld`).
- *The map was looked at only once it was saved.* Until then the old disk served. And its controller made the next map from the one that it had heard, after which group 0 seemed to have made them all.
  The engine is now told at once, and again before any map is written (`sim.TestAnOldFounderCannotWriteOverTheSign`, `controller.TestTheEngineHearsOfAMapBeforeTheNextIsWritten`, `disks.TestAnOldFounderMeetsANewcomerThatHasNothing`).

It found no innocent disk exposed: not in 8,000 seeds that began with one node, nor in directories of this version, `8d8a9ea` and `f1ed660` that were killed in their first second, while growing, or after shrinking to one.
By reading, the marked case can last. An old disk that has served unreached may have made as many maps as its copy did, and then adopts none of theirs. Only a node with a replica can then stop it.
Another review read these mends, and found nothing. A turn takes events and requests under one lock and runs every event first, and a map is offered only once it is in the log.

## One rule: a single node waits too

Every hole above began the same way: a node took its own word for its disk. The two runs show only that it cannot serve in the first and refuse in the second. It can wait in both, as two nodes do ([B12](12-two-voters.md)),
and a wait is better than a stale read. The brief asks that data survive a restart, and that a replica which cannot confirm that it is current delay; it does not ask that one node come back unaided.

**Fix.** The exception is deleted, and R4 holds for all: a suspect is no quorum of one. So an old disk can serve in only two ways, whoever it reaches:

- With no witness, an operator must vouch for it, and is wrong.
- With its witness, it was left on a machine while a copy went on elsewhere. That copy had no witness, so an operator vouched for it, and has gone back all the same.

[Assumption 3](../../docs/guarantees.md#what-is-assumed) has always excluded both. The rule also stops a single node that never grew from serving a restored disk unasked.
In the model, "an old disk does not serve" now holds with no condition on who is reached, and fails without `WaitsForAnOperator`.

The rest of R8 stays, for an operator who errs, and for a directory that was left behind under an earlier version, whose copy needed no vouch. Such a directory sees just what a restarted process sees,
so while it reaches nobody, only a vouch at every start of the process could stop it. That would not be a better word than the one that was broken.

**Tests.** `sim.TestAnOldFounderThatNobodyReaches`, no longer marked, with a planted bug; `disks.TestAFoundersOldDiskThatReachesNobody`, which now has no other node in `--join`.

**Cost.** After every reboot, a cluster of one node serves nothing until `tappet node vouch`, and says so. The same goes for one that has lost its witness otherwise, or that ended in the middle of `init`.
A restart of the process needs nobody. `tappet dev` vouched for its own node, until [B111](111-dev-vouched.md). No format or protocol changes.

**Review.** An independent AI model kept this fix. On real processes it ran a single node through kills, reboots, rollbacks, cut logs, growth, shrinking and upgrades, under 28,000 increments. It found two things.

- *`tappet dev` vouched at once,* for any directory: [B101](101-dev-vouched-too-soon.md). That gave the only wrong answer. Since [B111](111-dev-vouched.md) it never vouches.
- *The simulator excused too much.* Its judges gave an operator to any single node that said that it needed one, so a node that doubted its own witness passed 400 seeds of 400.
  They now go by whether the machine has lost its witness since it last recovered, and scenarios vouch only where they have rebooted. That bug is planted (`sim.TestASoleNodeThatKeepsItsWitnessRestartsUnaided`).

## What is left

A single node moves to another machine, is vouched for there, and takes writes. The directory that it left is then started, on a machine that has not rebooted, and reaches nobody. It serves its past.
Assumption 3 excludes that, but a supervisor on the old machine can do it with no operator. `sim.TestAFounderGoesBackToItsMachineAndReachesNobody` is marked as expected to fail.

A copy changes nothing in its original, so that start has the disk, the witness and the input of a plain restart. An independent review weighed three ways out, and built none:

- *A vouch at every start.* It is the only safe one. But every crash of a single node would then be an outage until a person comes, and a vouch in a start script, the obvious cure, would also pass every restored disk.
- *A clean stop drops the witness.* Every upgrade then needs a vouch, and a node that was killed before its move is as exposed as before.
- *A witness grows stale.* A script can move a node faster than a supervisor restarts one, so no age is safe, and an answer would rest on a clock.
