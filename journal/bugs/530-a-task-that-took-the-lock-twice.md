# B530 and B531: a task took the engine's lock twice, and looked at other groups

**Fixed.** No release had them, and no answer was wrong. With B530, the node stopped answering until it was restarted.

**How it showed.** `TestAHungDiskBesideALaggingNode` failed once in CI. A node that no fault had touched went silent 50 ms after a lagging node returned and another died.
Its gossip went on, so only its loop had stopped. The run kept no stacks, and four more runs passed, so we found the cause by reading. It fits that moment, but we have no stack to prove that it was this one.
We first suspected the poller's alarm, the hand-over of a stuck write, and a snapshot whose timeout was the last line of the log. That snapshot was ten seconds old, and unrelated.

**Cause.** In a full turn, groups run side by side, and hold a lock while they use the engine. `SendSnapshot` held it and asked for the group's state.
If entries were still counted as being applied aside, that waited for them, which takes the same lock. So it needs a leader that has committed nothing yet,
a follower that needs a snapshot, and 128 requests in that very turn. A failover brings all three.

The simulator could not have found it, because it never ran groups side by side. Its audit also hides such bugs, since it reads each state at every fourth entry.

B531 came from reading the other locked methods. A task that filled a frame could add the sizes of all groups to its header, while other threads were changing them.
The sizes only steer, but the reads were a data race.

**Fix.** The state is fetched before the lock is taken. A frame that leaves during a task carries no sizes, and the next one does.

**Tests.** `sim.TestANewLeaderSendsASnapshotInAFullTurn` fails without the fix, and the bug is planted. `sim.TestRandomRunsWithGroupsSideBySide` treats every turn as a full one.
`engine.TestATaskThatFillsAFrameLeavesOtherGroupsAlone` covers B531. A test on real processes that fails now keeps its nodes' stacks.
