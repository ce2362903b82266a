# B756. The plan of `recover` counted too few keys

**Found by:** a model that tested the operator's tools.

**How it showed.** It counted 234 to 600 keys in logs that had 1,000.

**Cause.** It counted the applied state, and a node that has just started does not know how much of its log is committed.

**Fix.** The count is taken from a copy of the state with all of the log applied.

**Test:** `TestAPlanCountsTheKeysThatALogHasYetToApply`.

**Cost.** It shares the copy that [741](741-recover-drops-moved-slots.md) needs.
