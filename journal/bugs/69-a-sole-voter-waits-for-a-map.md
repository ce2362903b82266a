# B69: a sole voter waited for a newer map without limit, and then 2 s more

**Closed:** [a single node no longer grows](../one-or-three.md). Found by fresh seeds of the simulator.

**How it showed.** Two of 100,000 fresh seeds missed the 5 s with a quorum of one. In both, a single node was growing, and was restarted with its own disk
while it was still a group's only voter. Neither run reported a wrong answer. The seeds are those of `aad3784`; any change to the core makes them other runs.

- *5200067859: the map never comes.* n1 starts at 35.99 s with map 4, just as n2 and n3 are killed. By 36.13 s a frame that was on its way has told it of map 6.
  Nobody is up to pass that on, and at 41 s none of its three groups has a leader, not even the one that no map moves.
- *5200078634: the map comes late.* n1 starts at 46.21 s with map 5. By 47.6 s, within its 2 s of listening, it hears of map 6. Gossip is faulty until 50.0 s and the
  map keeps changing, so it has the newest only by 50.2 s. Group 2 then has 2 s more to listen, and the 5 s end at 51.3 s.

**Cause.** One for both: the wait that [B2](02-old-founder.md) added. At each tick at which any node, up or not, was last heard with a newer map, the engine started
a sole voter's 2 s of listening afresh. So it stood 2 s after it had caught up with the map, or never, and its status gave no reason.

**Fix, in part.** The timer is gone. A sole voter stands as soon as it has the map, and every node that its group is to grow onto has answered. Until then its status says why it waits, and `tappet node vouch` ends the wait.

**Why it waits.** n1 is a group's only voter, restarts with its witness, and gets one frame that tells of a newer map. Then it hears nothing.

1. It crashed just before it got that map, and the others have since been killed.
2. It is a directory that was left behind at that same moment. Its copy went on, got the map, and sold a seat. The others are cut off.

The disk and the frame are the same, so to serve in the first is to give a stale read in the second (`sim.TestAFounderThatHasHeardOfANewerMapWaitsForIt`). To send the map before the frame would not do:
the runs are still the same if the map moves the group, and a node that it may have grown onto is silent. That second wait came with B2's last mend, and makes the bug more common: 3 of 6,500 fresh seeds that began with one node missed the 5 s by one wait or the other, and one seed in 16 begins so.

So the bug is **open**. Nor may it skip the wait if its own log of group 0 holds that map. A directory that was left behind just after it began a move holds it too, and its copy, once vouched for, grows without a further map
(`sim.TestAFounderThatMadeItsMapMayStillBeOld`). That run needs an operator who vouches for a copy and then goes back, which the guide forbids; but a wait is better than a stale read.

**Tests.** `sim.TestASoleVoterThatHearsOfANewerMapServesWithin5s`: with a map that comes after 3.5 s it passes, and with none it is marked as expected to fail. `sim.TestASoleVoterSaysWhyItWaitsAndTakesAVouch`.

**Review.** An independent review found one wait that was not needed. A node that a move had passed over, and that never made a replica, did not answer, so the sole voter waited for good with every node up.
It now answers as an empty replica does (`sim.TestASoleVoterDoesNotWaitForANodeThatHasNoReplica`).

The judge of random runs now excuses the two waits that are needed, and no other (`mustWait` in `service.go`). The sole voter must not have served since its start, and must say why it waits. And by the simulator's own knowledge, either
no node that can gossip with it has the newest map, or its map has a move that a sole voter has not applied, with a node that cannot answer. The 5 s begin when that ends. Faults are drawn as before.

**Review.** An independent review found that judge too lax. It went by what a sole voter could not learn, and not by what it had been told, so three planted bugs passed: a wait with no sign, a wait for a node that had
already answered, and a vouch that ended no wait. The simulator now notes the maps, reports and vouches that reach each process, and catches all three (`sim.TestTheJudgeExcusesNoNeedlessWaitOfASoleVoter`).
Of 16,000 fresh seeds, all made to begin with one node, one missed the 5 s, with the old judge too. It is this bug: the node waited for a dead newcomer. Its log already proposed a second voter, so the judge did not take it
for a sole one. That is left unexcused, and may show once in some 250,000 ordinary seeds.

Another review read the new judge. Each of its conditions implies the old one, so it excuses nothing that the old did not.

**Is anything left to try?** Nothing that is safe. The two runs differ only in whether a copy ran elsewhere, and a copy can sell seats without telling anyone.

- If group 0 has only this voter, a map that its log lacks now [proves the disk old](02-old-founder.md). The converse fails: a directory that was left just after it had committed the map holds it too.
  If that was before it had saved the map, its copy starts as a cluster's only node, and needs no vouch.
- If group 0 has grown, maps are made without this node, and its log shows nothing either way.
- Group 0 could grow last, and a map be spread only once every sole voter has logged its move. An innocent restart would then see no sign. But neither would the directory that was left at that
  moment, so this only turns the wait into a stale read.
