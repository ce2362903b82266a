# B560: a group that was between leaders seemed to take no room

**Fixed.** No release had it, and no answer was wrong. A repair could fill a node past its memory limit, and its groups then refused writes with `OOM`.

**How it showed.** We ran the tests on a build whose leaders hand over about once a second. `repairs.TestARepairWaitsForRoomAndSaysSo` failed in all 6 runs.
A repair that should have waited for room went ahead, or the status did not say that it waited.

**Cause.** The controller adds up what each node holds from the sizes that leaders report. A leader that hands over withdraws its report before its successor's arrives.
Meanwhile the group counted as empty, or as large as a dead leader had last said. A round of the controller in that gap found room where there was none, and a move is never called off.

**Fix.** While no live node reports a group, a node's view keeps at least the size that it had. The test then passed 12 times of 12 on such a build.
A node that has just started, and has never heard of a group's size, still counts it as empty.

**Test.** `view.TestAGroupKeepsItsSizeBetweenLeaders`.
