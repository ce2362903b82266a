# B1045. From far away, nodes of the earlier release could not be backed up

**Found by:** a model that tested the operator's tools.

**How it showed.** From 100 ms away, a backup of 60 groups on three such nodes failed, and its tries stopped writes across groups for 7 to 10 s.

**Cause.** The fix of B766 asks each node once for all of its groups. An earlier node answers for only one, and was then asked for the others in turn, so the first hush ended before the last began.

**Fix.** At format level 10, each group has a request of its own, and they go side by side.

**Test:** `TestANodeOfAnEarlierReleaseIsAskedForEachGroupApart`.

**Cost.** The fix of B766 takes full effect only after `upgrade finish`.
