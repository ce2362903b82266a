# B748. Salvage left out the last copy of merged groups

**Found by:** a model that tested the operator's tools.

**How it showed.** A salvage of six directories lacked 332 keys that a salvage of one of them had.

**Cause.** It forgot the replicas of every group that the newest map had retired.

**Fix.** It keeps them unless every living group is proven. A restore already prefers a taker's copy.

**Test:** `TestARetiredGroupIsSavedUnlessTheOthersAreProven`.

**Cost.** An unproven backup may be larger.
