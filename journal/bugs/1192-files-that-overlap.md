# B1192: files that overlapped made a correct store invalid

**How it showed.** A model that reread the fix of B838 found it. A whole history beside its own last part counted that part's writes twice.

**Cause.** Only files that began alike were taken for copies, and without a recorder's name only equal ones.

**Fix.** One recorder's files are also refused if they end alike, or have more operations than it counted. Other files that begin or end alike may be honest, so they can still be valid, but a fault in them is inconclusive.
An excerpt from the middle of a history that has no count is still not noticed. That would take a hash of every operation, which the bound on memory does not allow.

**Test.** `check.TestFilesThatOverlapBlameNoStore`. `TestAnExcerptBesideItsHistoryBlamesNoStore` shows what is left, and is marked.

**Cost.** None.
