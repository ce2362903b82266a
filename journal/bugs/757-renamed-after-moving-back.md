# B757. Directories that had been moved back became copies when they were renamed

**Found by:** a model that tested storage and restarts.

**How it showed.** After those three steps, every node said that its directory was a copy.

**Cause.** A renaming was followed only in the last stay, and the replicas had been written in an earlier one at the same place.

**Fix.** It is followed in every stay at that home.

**Test:** `TestADirectoryThatWasMovedBackMayBeRenamed`.

**Cost.** Nothing.
