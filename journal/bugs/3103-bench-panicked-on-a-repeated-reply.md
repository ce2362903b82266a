# B3103: bench panicked on a repeated reply

**How it showed.** A model that tested the programs that give verdicts had a relay send one reply twice. `tappet bench` panicked with no report, and with the status that means bad flags.

**Cause.** rueidis panics at a reply that nothing has asked for, on a goroutine of its own, so no caller can recover.

**Fix.** The connection that bench gives to rueidis counts requests and replies, and ends before a spare one. Nothing may be waiting at that moment, so every later call fails with that cause, and the run reports it.
To run the load in another process and report its death would have given a status, but not the cause or the history.

**Cost.** Those drivers look at each line of RESP once more. That was not measured. The lean driver and Tappet's own client, on which the published figures rest, do not change.

**Tests.** `bench.TestAReplyTooManyIsReportedByTheNextCall` and `bench.TestValuesAreCountedInPiecesOfAnySize`.
