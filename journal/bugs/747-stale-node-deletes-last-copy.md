# B747. A node that had missed a merge deleted the last copy of the merged groups

**Found by:** a model that tested the operator's tools.

**How it showed.** One start of the only survivor of a cell destroyed 332 keys.

**Cause.** A node deleted a retired group's replica as soon as it saw the map, although the takers had since been lost.

**Fix.** A replica that still has keys is kept until every slot's group is seen to commit, and `recover` can bring the group back. One that has applied its Drops is deleted at once, as before.

**Test:** `TestARetiredGroupThatHasKeysIsSparedUntilItsSlotsAreKnownToLive`.

**Cost.** Such a node keeps the memory while any group is stopped.
