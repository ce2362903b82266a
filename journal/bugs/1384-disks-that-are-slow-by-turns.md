# B1384: disks that are slow by turns move leaders every few seconds

**Partly open.** The manual listed this among the limits of the design, and a model measured it against the promise that a lasting fault changes a group's leader about twice a minute at most.

In the simulator, one disk of five at a time took 100 ms for each sync. With turns of 1, 2 and 5 s, the worst group changed its leader 34, 24 and 8 times a minute. No answer was wrong.

**Cause.** A node that gives way rests, which is what keeps the promise. But only a minority may rest, so when a third node becomes slow, the first takes groups again.

**Fix.** If a node's disk is slow, and two peers have been much slower than it within the last 10 s, it must have had a rival for about 1.5 s without a break. Otherwise it needs about 0.7 s.
A node that is short of CPU, or whose writes wait 500 ms, gives way as soon as before. This is the most changes of any group's leader in a minute, with 3 seeds before and 6 now:

| Turns of | Before | Now |
|---|---|---|
| 1 s | 32 | 3 |
| 1.2 s | 49 | 3 |
| 2 s | 23 | 23 |

**Cost.** The groups now sit through each short turn. A disk that stays slow, just after two others were, keeps its groups for up to 1 s longer, which is still under 2 s.

**Why the rest is open.** A turn of 2 s looks like a lasting fault until it ends, and a slow leader must have given way by then. So no rule keeps both promises for such turns.

**Tests.** `sim.TestDisksThatAreSlowByTurnsSeldomMoveALeader` and `sim.TestADiskThatStaysSlowAfterOthersTurnsGivesWayWithin2s`. `sim.TestDisksThatAreSlowByLongTurnsSeldomMoveALeader` is marked.
