# B710: redis-rb resent writes after one second

**How it showed.** A model that followed public reports saw each of 16 threads add two with one `INCR`, in a stall of 1.1 s.

**Cause.** redis-rb 5 waits 1 s and resends, and the forwarder answered only after 1.7 s.

**Fix.** A connection that looks like redis-rb's is answered within 0.85 s. See [the decision](../forwarder-patience.md).

**Test.** `forward.TestEachClientIsGivenAsLongAsSuitsIt`.

**Cost.** Such a connection gets an error in a failover of over 0.85 s. That includes redis-rb 4, and `redis-cli` when you type in lower case.
