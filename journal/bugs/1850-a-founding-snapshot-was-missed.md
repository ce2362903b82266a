# B1850. The scrubber reported a snapshot as missing that no start needs

**Found by:** seed 11 of `sim.TestRandomRunsWithScrubbing`, once a change to the log's entries had given it another run.

**How it showed.** A node's disk was full while a split founded a new group. Later the node took that group's first snapshot for damaged, since the file was missing. No data was at risk.

**Cause.** A save that fails notes its file all the same, so that it is discarded if it exists. The scrubber took such a note for a file in use if the replica rested on that index.
That holds for every index but the founding one, on which a replica rests with no file.

**Fix.** The scrubber and the start go by one rule, `consensus.NeedsFile`.

**Test:** `disk.TestAFoundingSnapshotThatWasNeverSavedIsNotMissed`.

**Cost.** None.
