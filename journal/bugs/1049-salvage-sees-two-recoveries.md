# B1049. Salvage saw two recoveries where there had been one

**Found by:** a model that tested the operator's tools.

**How it showed.** A node had joined only the lost side, and was started once after the recovery. Salvage of all directories then refused.

**Cause.** A node that is told to end lists its own number as lost. The recovery had given that number to a new node, which salvage then took for given up.

**Fix.** A map's list speaks only of the node that has the number in that map, by its nonce. Nor does a node's own entry count as a recovery.

**Test:** `TestANodeThatJoinedTheLostSideAndWasEndedAccusesNoOther`.

**Cost.** None.
