# B1797. A follower did not tell of copies that expire later

**Found by:** a model that [tested the new features](../trying-limits-and-moves.md) before their release.

**How it showed.** An import was killed, the source shortened a hold from 1,000 s to 50 s, and the import was run again with `--follow`. The target kept the longer hold, as the manual says, but the import only counted it as equal.

**Cause.** Only the comparison of an import without `--follow` counted such keys for the closing note.

**Fix.** The follower keeps their names until they change, and prints the same note.

**Test:** `imports.TestAFollowerTellsOfCopiesThatExpireLater`.

**Cost.** It keeps one more name for each such key.
