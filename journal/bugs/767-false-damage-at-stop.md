# B767. A node that stopped during a scrub reported damage

**Found by:** a model that tested storage and restarts.

**How it showed.** It logged an error for each snapshot that it had itself replaced since the pass began.

**Cause.** A stopping node could not ask whether a missing file was still in use, and assumed that it was.

**Fix.** The pass ends when the node stops.

**Test:** `TestAStoppingNodeDoesNotTakeAMissingFileForDamage`.

**Cost.** Nothing.
