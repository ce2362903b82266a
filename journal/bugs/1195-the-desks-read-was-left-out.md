# B1195: the desk's read after a refused write was left out of the history

**How it showed.** Found by a model that tested the checker, bench and torture. With 32 stale answers to such reads, the history was valid.

**Cause.** A request was recorded as its write alone.

**Fix.** The read is an operation of its own, and the write ends where that begins.

**Test.** `load.TestTheHistoryHasTheDesksReadAfterARefusal`.

**Cost.** The load keeps two more values for each request.
