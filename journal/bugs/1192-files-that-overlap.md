# B1192: files that overlapped made a correct store invalid

**How it showed.** A model that reread the fix of B838 found it. A whole history beside its own last part counted that part's writes twice.

**Cause.** Only files that began alike were taken for copies, and without a recorder's name only equal ones.

**Fix.** One recorder's files are also refused if they end alike, or have more operations than it counted. And keys get no verdict if two files have the same write of them.

The first fix looked only at how files began and ended, since a hash of every operation would pass the bound on memory. It missed an excerpt from the middle, and it let a repeated write excuse a store that had applied one twice.
But a write and its copy have the same keys, so it is enough to compare the writes of one group of keys, which is in memory anyway while it is checked. A repeated read changes no verdict.

**Tests.** `check.TestFilesThatOverlapBlameNoStore`, `TestAnExcerptBesideItsHistoryBlamesNoStore` and `TestAnExcerptBesideItsHistoryExcusesNoStore`.

**Cost.** A group that is in several files takes one more pass, and a map of its writes. Two honest recorders get no verdict if they have a write with the same client, values and nanoseconds.
