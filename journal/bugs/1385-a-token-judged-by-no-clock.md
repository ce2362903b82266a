# B1385: a leader that knew no right clock told a client that its clock was wrong

A seed of `sim.TestRandomRunsWithScripts` showed this, and a model traced it. A fresh token got the error for one that is over 30 s ahead, which clients do not retry. Nothing was applied.

**Cause.** The leader was back from a pause, and heard one peer. Both their clocks were wrong, and it had forgotten the three silent ones. No clock suited the token, so it went by the earliest, which was the 0 that stands for an unknown clock.
The refusal was confirmed once the others were back.

**Fix** (`group.Group.cannotDate`). Such a request is turned away as unavailable, so it is sent again.

**Test.** `group.TestALeaderThatKnowsNoRightClockTurnsATokenAway`.

**Cost.** A client whose clock really is wrong learns that only when the leader has a majority again.
