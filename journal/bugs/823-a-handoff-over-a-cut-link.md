# B823: One cut link during a split stopped a range of slots for as long as it lasted

A model that tested a cluster that changes shape found this. One link between two of five nodes failed while slots moved. The range answered `CLUSTERDOWN` at every node, in one run for 281 s, and `tappet status` exited 0.

## Cause

The giver's leader only ever dialled the taker's leader, and neither had a reason to give way. After the Give, nobody else could send the Take.

## Fix

When a step gets no answer, the following ones are handed to the next of the taker's nodes, which passes them on to its leader. The mover keeps to a way for as long as that works.
Steps could already be repeated and arrive late, so the rules of a handoff are unchanged. A small step now waits 2.5 s for its answer, and not 5 s, so that a second way fits into the promised 5 s.

The request to pass a step on is one more field. A node of 0d1a02ad ignores it and answers as any follower does, so the way round needs upgraded nodes, and no format level.

The tester also asked that a group count as stopped while a slot stays undecided. That is not done, so status would still miss a handoff that is stuck for another reason.

## Test

`splits.TestSlotsMoveBetweenLeadersThatCannotReachEachOther` splits five groups into sixteen with two links cut. Against a build of 0d1a02ad the split does not end. The tester's script passes.

## Cost

A step that goes round takes one more hop. Each handoff over a cut link first waits for one step to fail.
