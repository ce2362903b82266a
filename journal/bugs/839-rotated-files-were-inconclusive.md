# B839: a fault in a recorder's second file was inconclusive

**How it showed.** Found by a model that tested the checker, bench and torture. The checker asked for a final watermark that the history had.

**Cause.** A history was complete only up to the least watermark of any file.

**Fix.** A file does not count for that if another by its recorder begins where it ends.

**Test.** `check.TestRotatedFilesAreOneHistory`.

**Cost.** The checker could not notice that a file in the middle was left out, which became B953.
