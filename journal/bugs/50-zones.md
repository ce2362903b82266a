# B50: a group did not outlive the loss of a zone

Found by an independent review of `8d8a9ea`.

**How it showed.** In three ways. During plain growth a group had three voters in one zone, and stopped when that zone was lost.
It had two of four there on its way from three voters to five. It had three there for good after a machine was replaced in another zone, and after growth to zones of 9, 7 and 7.

**Cause.** A learner that had caught up took the place of any voter that was to go. Voters joined one at a time. A replacement never rearranged the cells.
And cells were mixed by counting pairs of nodes in one zone, which can be least while one cell still cannot seat a group.

**Fix.** A learner takes a place in the fullest zone, and waits if the swap would give a zone half the voters, when neither the group nor its target does.
Another learner then goes first, or the leader hands over. Three zones cannot spread four voters, so a group of three waits for two learners, and adds both in one joint change.
Each half of that outlives a zone, and the model checks it (M1). A replacement in another zone rearranges the cells, and so does each new controller if an earlier build left them mixed worse, once all nodes are up.
Cells swap nodes first to seat five with at most two in a zone, and only then for fewer pairs. `tappet status` counts the groups that one zone would stop.

**Tests.** `membership.TestEveryStepOfAMoveOutlivesAZone` (15,000 moves, each of which must also end), `TestAGroupThatGrowsFromThreeToFiveOutlivesAZone`, `sim.TestAGroupThatGrowsOutlivesAZone`,
`controller.TestCellsThatAnEarlierBuildMixedBadlyAreMixedAgain`, `placement.TestGroupsOutliveAZoneWheneverTheyCould`
(random joins, removals and replacements, against a search of every seating), `TestZonesStayMixed`, `admin.TestStatusCountsTheGroupsThatAZoneWouldStop`,
and on real processes `members.TestAMovingGroupOutlivesAZone` and `TestAClusterOutlivesAZoneAfterAReplacement`.

**Cost.** A move may wait for its slowest learner, and a group stays at three voters while one of its two newcomers is down. Four would bear no more failures. After an upgrade, replicas may move unasked. A replacement in another zone may move other nodes' replicas too. No format changes.

**What is left.** A cluster of four nodes has groups of four, which three zones cannot spread, and status says so. That includes one whose fifth node joins over 2 s after the fourth, or that shrinks from five to three.
A voter that has been silent for 3 s gives its place to any zone, since a live voter is worth more; so does one that is replaced by name.
The cells are always as many as the nodes allow, though fewer could sometimes spread zones that are very unequal.

**Review.** An independent review found no new fault. Of 1.5 million random moves, with dead voters, dead learners and dead zones, each that would end without regard to zones also ends with it.
Arranging 1,000 nodes took 70 to 250 ms, where it had taken 40 to 80. Giving a dead voter's place to any zone leaves no fewer live voters after the loss of a zone than before.
It showed two cases in which the zones allowed better, and both were mended afterwards: growth from three to five, and cells of an earlier build.
The first try at the former left a group of four in four zones stuck, as each swap would have exposed it. So a group that grows may now take a new place before it gives up an old one.

A second review, of those two, found [B81](81-mixing-during-an-outage.md), and no fault in the joint change. The random runs have no zones, so `sim.TestFaultsWhileThreeVotersBecomeFive` now strikes that change: 6,000 seeds passed.
The model's sizes for it had no write, and passed even without R4 in the old half. One with a write fails without that rule, and passes with it.
Of 600,000 random moves with up to two dead nodes, all end once those are back. About 400 wait for a dead newcomer with three voters, where the earlier order of steps reached five by keeping voters that were to go.
