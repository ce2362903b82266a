# B774: a rate limiter admitted twenty times its limit

**How it showed.** It was found by a model that tested commands and scripts. A common limiter names each request by the microseconds of `TIME`. It admitted 2,000 requests against a limit of 100.

**Cause.** `TIME` had whole milliseconds, and the clock is read once a turn. So all the scripts of a turn added the same member.

**Fix.** A leader counts the microseconds up by one for each script that it runs, even within a joined batch. The core has no clock to read more often, and a real clock could give two scripts the same microsecond. A `TIME` that needs no group has the microseconds of the agreed time.

**Test.** `script.TestEachRunHasALaterTimeThatStandsStill`.

**Cost.** None.
