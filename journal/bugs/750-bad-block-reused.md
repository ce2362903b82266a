# B750. A snapshot file that scrubbing had condemned was reused

**Found by:** a model that tested storage and restarts.

**How it showed.** A block stayed bad, the next snapshot was written over it, and a single node could not start again.

**Cause.** An old snapshot became the spare file unless the start had found damage.

**Fix.** Once scrubbing has condemned a snapshot, no file is kept as the spare. Each new snapshot is then read back before it counts, since the file system may hand the block out again.

**Test:** `TestTheBlocksOfADamagedSnapshotAreNotKeptForTheNext`.

**Cost.** Such a node reads each snapshot once more, until it restarts.
