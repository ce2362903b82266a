# B1380: nearly every group changed its leader 2 s after founding

Models that studied [tests which failed now and then](../steady-tests-operations.md) found this. `tappet status` could show a stopped group just after `tappet init`, and nodes could be unready. The tests had been made to wait it out.

**Cause.** Init founds on one node after another. The preferred leader stood at once, and its requests were lost, because its peers turned the connections away. It tried again after 300 to 600 ms, but the others' turns came 40 ms apart.
In six new clusters of 21 groups, 109 groups elected the wrong node, and were handed over 2 s later.

Also, a new leader's first report may lack a follower that it has yet to hear. Init did not wait for the next, so even with the right leaders, 2 clusters of 40 had an unready node for 70 ms after it.

**Fix.** In a group's first term, the others give a fit preferred leader 1 s, and that asks again every 100 ms. In twelve new clusters, no group was handed over. Init also waits up to 1 s for each node to hear that no group lacks anybody.

**Tests.** `sim.TestANewClusterElectsItsPreferredLeadersAtOnce` and `admin.TestInitWaitsUntilNoGroupLacksANode`.

**Cost.** If the preferred leader dies just as a group is founded, its first election is 1 s later.
