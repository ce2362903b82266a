# B816: a ledger of large values never caught up

**How it showed.** Found by a model that tested feeds and the ledger. After a pause of 2 s, it fell ever further behind 600 writes of 10 kB a second.

**Cause.** Each read of 1,000 entries was refused as too large, and repeated for 7.

**Fix.** The reader keeps its count, and aims it at 4 MiB by the size of the entries that it has just read.

**Test.** `feed.TestAReaderOfLargeEntriesLearnsHowManyFit`, in which the old reader was refused 286 times.

**Cost.** None.
