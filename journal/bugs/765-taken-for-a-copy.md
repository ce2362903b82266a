# B765. A node that had been moved took its own directory for a copy

**Found by:** a model that tested storage and restarts.

**How it showed.** It had once lost its log. After a reboot of all nodes, nothing served.

**Cause.** Batch numbers began again at 1, which was in the earlier home.

**Fix.** Homes go by segments, as in [752](752-copy-counts.md).

**Test:** `TestAMovedDirectoryThatLosesItsLogIsNoCopy`.

**Cost.** Nothing.
