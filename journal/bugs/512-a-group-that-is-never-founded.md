# B512. A split never ended if its new group lost half of its founders

**Found by:** the simulator, in [an audit by a model](../audit-journeys.md#the-seeds-that-failed).

**How it showed.** A split added a group of four, and two of those lost their disks before it had a leader. The split stayed unfinished, and the group's nodes could not leave.

**Cause.** The map names a new group's voters once. A wiped node comes back under a new id, which only a leader can make a voter.

**Fix.** A group that has voters and most of its nodes, and has not committed for 20 s, is retired. A new group takes over its handoffs, none of which has started.
To choose the voters again would save a number, but the first ones may have elected a leader of which the controller has not heard, and the group would then have two histories.

**Tests:** `sim.TestASplitEndsThoughItsNewGroupCanNeverElect` and `controller.TestANewGroupThatNeverCommitsIsReplaced`. The seed that found it had stopped showing it.

**Cost.** Each such failure uses up a group's number, as a merge does.
