# B3240. A pipeline that woke a blocked client logged no tallies

**Found by:** a model that recorded resent writes under faults. Release 1.2.0 did not have it.

**How it showed.** A producer pipelined `SADD` and `LPUSH` while a worker waited, its node was killed, and it resent at another. Of 80 jobs, 65 to 74 were queued twice.

**Cause.** A leader undoes a joined batch that wakes somebody, and runs its requests apart. That path made the retry record anew, but not the tallies.

**Fix.** The one function that makes a retry record also logs the tallies.

**Cost.** None.

**Test.** `sim.TestAPipelineThatWakesAWorkerRunsOnce`, with a planted bug.
