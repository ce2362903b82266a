# B1384: disks that are slow by turns move leaders every few seconds

**Open.** The manual listed this among the limits of the design, and a model measured it against the promise that a lasting fault changes a group's leader about twice a minute at most.

In the simulator, one disk of five at a time took 100 ms for each sync. With turns of 1, 2 and 5 s, the worst group changed its leader 34, 24 and 8 times a minute. No answer was wrong.

**Cause.** A node that gives way rests, which is what keeps the promise. But only a minority may rest, so when a third node becomes slow, the first takes groups again.

**Why it is open.** With turns of over 2 s, this conflicts with the promise that a slow leader gives way within 2 s. For shorter turns, a node could ask for longer evidence if its group has just moved.
But `sim.TestOnlyAMinorityAvoidsLeadingForWantOfCPU` requires just such a node to give way after 1 s. That was not tried.

**Test.** `sim.TestDisksThatAreSlowByTurnsSeldomMoveALeader` is marked.
