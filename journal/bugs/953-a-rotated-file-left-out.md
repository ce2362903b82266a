# B953: the checker passed rotated files of which one was left out

**How it showed.** A model that read the fix of B839 suspected it. With the first and the last of three files, and a stale read in the second, the verdict was valid.

**Cause.** A later file of the same recorder was taken to continue an earlier one. A file may be cut at any line, so times cannot show whether it does.

**Fix.** The last watermark counts the recorder's operations. Rotated files that have fewer are refused. Without the count they are never valid, but a fault in them is still reported.

**Test.** `check.TestRotatedFilesPassOnlyIfNoneIsMissing`.

**Cost.** A new optional field, `ops`, which older checkers refuse.
