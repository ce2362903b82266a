# B1010: slices in several groups stopped a node's other groups

**How it showed.** A model that tested the fix of [B1008](1008-slices-stop-other-groups.md) found it, and another reported it as B1073. With scripts in slices in three groups, a read in a fourth waited 0.7 to 0.8 s.

**Cause.** Each request had three quarters of the loop's time, so two took all of it.

**Fix.** The share is the node's, and requests have it one after another. That read now waits 0.15 to 0.25 s. Taking turns slice by slice would have let all of them run out of time together, at every try.

**Tests.** `group.TestTheGroupsOfANodeRunTheirSlicesOneAfterAnother`. `TestALeaderThatGoesLeavesTheSlicesToOtherGroups` caught a first version in which a deposed leader kept the share for good.

**Cost.** A request holds its group while it waits for its turn too, for up to 1.4 s in all. It then gets `TRYAGAIN`.
