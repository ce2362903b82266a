# B1022: redis-rb 5 ran a write twice if it had first called `info`

**Who found it.** A model that tested the proxy.

**How it showed.** All of 16 threads ran an `INCR` twice in a stall of 1.1 s.

**Cause.** A lower-case `info` or `select` was taken for the greeting of an older library, so the connection got 1.7 s. redis-rb 5 resends after 1 s.

**Fix.** They count as such a greeting only if nothing before them was in upper case, as the `AUTH` of redis-rb 5 is.

**Test.** `forward.TestEachClientIsGivenAsLongAsSuitsIt`.

**Cost.** None.
