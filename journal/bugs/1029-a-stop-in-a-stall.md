# B1029: a proxy that stopped in a stall left a write unanswered

**How it showed.** A model that tested the forwarder restarted a proxy during a stall. It hung up after 5 s with no reply, and ioredis ran one `INCR` twice.

**Cause.** The long patience of B711 outlasted the time that a stop allows.

**Fix.** It is that of [B1028](1028-a-write-outlived-its-client.md).

**Test.** `forward.TestAJobQueuesWriteIsAnsweredBeforeItsForwarderStops`.

**Cost.** A job queue gets an error in that case, as it did from release 1.0.
