# B3247. A write was settled while the reads behind it were still being answered

**Found by:** a model that recorded resent writes under faults.

**How it showed.** A pipeline had an `INCR` and 600 reads of 100 kB. Its node was killed after 1.6 s, and the resent `INCR` ran twice.

**Cause.** The writes of a connection that many callers share are settled as they are answered. A volley passed for such a one if no unanswered *write* was 0.25 s old, so unanswered reads did not count.

**Fix.** If only reads are left, their age is that of the latest input.

**Cost.** A shared connection whose last reads take 0.25 s keeps its writes open for 3.5 s longer.

**Test.** `patience.TestAWriteStaysOpenWhileTheReadsBehindItAreAnswered`.
