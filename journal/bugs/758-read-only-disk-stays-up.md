# B758. A node whose disk had turned read-only waited for room for ever

**Found by:** a model that tested storage and restarts.

**How it showed.** The node counted as up, so it was never replaced.

**Cause.** Every error of a write to the log was taken for one that passes.

**Fix.** The log and the probe wait only for a shortage of space or of descriptors. Any other error ends the node.

**Test:** `TestANodeWhoseDiskTurnsReadOnlyEnds`.

**Cost.** A write error that would have passed now costs a restart.
