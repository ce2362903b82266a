# B1369: a node that had just started took leaderless groups for empty

**Who found it.** A model that read the project's records for admitted faults. It is what [B560](560-a-group-without-a-leader-took-no-room.md) left, and was shown only in unit tests.

**How it showed.** After a power cut, group 0 can elect its leader first. Its controller then began moves by sizes of 0, which can overfill a node.

**Cause.** Only leaders report sizes, and a new process remembers none.

**Fix.** A view takes the size of a leaderless group from the node's own replica. For the other groups, a controller that started under 5 s ago begins no move or handoff until each has been reported.
It does not wait longer, or a group that has lost its majority would stop the repairs of all others.

**What is left.** Such a group still counts as empty if the controller's node has no replica of it and no report at all.

**Tests.** `view.TestANodeThatHasJustStartedKnowsTheSizesOfItsOwnGroups` and `controller.TestANodeThatHasJustStartedMovesNoGroupBeforeItHearsOfTheirSizes`.
`controller.TestAGroupThatHasNeverBeenReportedIsNotTakenForEmpty` is marked. A fix must also give the end of the second test a group that has been reported, since all of its groups are silent.

**Cost.** Moves and splits can begin up to 5 s later after a start.
