# B50: a group did not outlive the loss of a zone

**How it showed.** In three ways. During plain growth a group had three voters in one zone, and stopped when that zone was lost.
It had three there for good after a machine was replaced in another zone, and after growth to zones of 9, 7 and 7.

**Cause.** A learner that had caught up took the place of any voter that was to go. A replacement never rearranged the cells.
And cells were mixed by counting pairs of nodes in one zone, which can be least while one cell still cannot seat a group.

**Fix.** A learner takes a place in the fullest zone, and waits if the swap would give a zone half the voters, when neither the group nor its target does.
Another learner then goes first, or the leader hands over. A replacement in another zone rearranges the cells.
Cells swap nodes first to seat five with at most two in a zone, and only then for fewer pairs. `tappet status` counts the groups that one zone would stop.

**Tests.** `membership.TestEveryStepOfAMoveOutlivesAZone` (5,000 moves, each of which must also end), `placement.TestGroupsOutliveAZoneWheneverTheyCould`
(random joins, removals and replacements, against a search of every seating), `TestZonesStayMixed`, `admin.TestStatusCountsTheGroupsThatAZoneWouldStop`,
and on real processes `members.TestAMovingGroupOutlivesAZone` and `TestAClusterOutlivesAZoneAfterAReplacement`.

**Cost.** A move may wait for its slowest learner. A replacement in another zone may move other nodes' replicas too. No format changes.

**What is left.** Voters change one at a time, so between three and five a group has four, which three zones cannot spread.
A voter that has been silent for 3 s gives its place to any zone, since a live voter is worth more; so does one that is replaced by name.
The cells are always as many as the nodes allow, though fewer could sometimes spread zones that are very unequal. Cells that an earlier build mixed badly stay so until a node joins or leaves.

**Review.** An independent review found no new fault. Of 1.5 million random moves, with dead voters, dead learners and dead zones, each that would end without regard to zones also ends with it.
Arranging 1,000 nodes took 70 to 250 ms, where it had taken 40 to 80. Giving a dead voter's place to any zone leaves no fewer live voters after the loss of a zone than before.
In two cases the zones would allow better, and each has a test that is marked as a known bug: `membership.TestAGroupThatGrowsFromThreeToFiveOutlivesAZone`
and `controller.TestCellsThatAnEarlierBuildMixedBadlyAreMixedAgain`.
