# B760. A recovered map with fewer groups made a node panic

**Found by:** a model that tested the operator's tools.

**How it showed.** A node that had heard of a split on the lost side panicked at every start.

**Cause.** The view assumes that a later map never has fewer groups.

**Fix.** No node adopts such a map. The recovered cluster will use those numbers again, so it tells the node to end, as it does a lost one.

**Test:** `TestAMapThatLacksKnownGroupsIsNotAdopted`.

**Cost.** That node must be wiped and join again.
