# B3261: a stop still cut a pipeline that the proxy had once caught up with

**Who found it.** A model that tried to break the fix for [B3022](3022-a-stop-repeated-a-pipeline.md).

**How it showed.** go-redis sent an `INCR`, 1,500 reads and a `BLPOP` over a slow link. A stop hung up on the wait, and go-redis sent it all again.

**Cause.** The proxy forgot that a pipeline had written whenever a packet ended between two commands and all before it had been answered.

**Fix.** It forgets that only after 0.25 s of silence, or for a wait that comes all alone. RQ's worker sends such a wait right after its last write, and must be hung up on and not refused.

**Cost.** A busy connection that has written once is ended as a writer is, up to 0.5 s later.

**Test.** `forward.TestAPipelineThatTheProxyHasCaughtUpWithIsNotHungUpOn`, which failed before the fix.
With the tester's script, 4 of 23 writes ran twice before the fix, and none of 26 in each of three runs after it.
