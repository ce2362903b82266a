# B1369: a node that had just started took leaderless groups for empty

**Who found it.** A model that read the project's records for admitted faults. It is what [B560](560-a-group-without-a-leader-took-no-room.md) left, and was shown only in unit tests.

**How it showed.** After a power cut, group 0 can elect its leader first. Its controller then began moves by sizes of 0, which can overfill a node.

**Cause.** Only leaders report sizes, and a new process remembers none.

**Fix.** A view takes the size of a leaderless group from the node's own replica. For the other groups, a controller that started under 5 s ago begins no move or handoff until each has been reported.
It does not wait longer, or a group that has lost its majority would stop the repairs of all others.

**The rest.** Such a group still counted as empty if the controller's node had no replica of it. Now a replica whose group nobody has claimed reports its own size, from 2 s after its node has started, and the largest of those counts.
That is a claim with no term, which is sent only from format level 13. If no replica is up, the size is still unknown, but then no node that holds it can be given anything.
We thought of moving nothing onto a node that has a group of unknown size. That would have stopped repairs just when a group has lost its majority.

**Tests.** `view.TestANodeThatHasJustStartedKnowsTheSizesOfItsOwnGroups`, `view.TestAGroupThatHasNeverBeenClaimedIsNotTakenForEmpty` and `controller.TestANodeThatHasJustStartedMovesNoGroupBeforeItHearsOfTheirSizes`.
`controller.TestAGroupThatHasNeverHadALeaderIsNotTakenForEmpty` runs a replica, the view and the controller together. It replaces a marked test whose five nodes were up and reported nothing at all, which could not pass together with the third.

**Cost.** Moves and splits can begin up to 5 s later after a start.
