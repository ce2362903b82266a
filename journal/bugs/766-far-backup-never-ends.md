# B766. A cluster of 200 groups could not be backed up from far away

**Found by:** a model that tested power cuts and slow links.

**How it showed.** From 250 ms away, no try froze all groups in time, and the last stopped writes across groups for over 5 s.

**Cause.** Each group was hushed and frozen by requests of its own, 32 at a time.

**Fix.** Each node gets one request for all its groups, and all nodes at once. A node of an earlier release answers only for the first, and is asked for the rest in turn.

**Test:** `TestANodeIsAskedOnceToHushAllItsGroups`.

**Cost.** Nodes of the earlier release are frozen more slowly than before.
