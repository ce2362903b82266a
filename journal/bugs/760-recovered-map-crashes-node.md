# B760. A recovered map with fewer groups made a node panic

**Found by:** a model that tested the operator's tools.

**How it showed.** A node that had heard of a split on the lost side panicked at every start.

**Cause.** The view assumes that a later map never has fewer groups.

**Fix.** No node adopts such a map. The recovered cluster will use those numbers again, so it tells the node to end, as it does a lost one.

**Test:** `TestAMapThatLacksKnownGroupsIsNotAdopted`.
The first script can no longer tell, since `recover` now asks that the far node be started or given up. A copy that adds `--give-up` when asked passes, and so does its control. On release 1.0 its node panicked at all three starts. `open.TestARecoveredMapThatLacksGroups` plays such a copy.

**Cost.** That node must be wiped and join again.
