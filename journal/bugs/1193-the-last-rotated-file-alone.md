# B1193: the last of several rotated files got a verdict by itself

**How it showed.** A model that reread the fixes of B838 and B953 found it. The file passed, or was blamed for a value that an earlier file had written.

**Cause.** The recorder's count of operations was compared only if it had several files.

**Fix.** A single file with fewer operations than its count is inconclusive. `--follow` can still report a fault before it has come to the count.

**Test.** `check.TestTheLastOfRotatedFilesGetsNoVerdictByItself`.

**Cost.** Whoever filters a history must remove its `ops`.
