# B753. A token was applied twice across a recovery

**Found by:** a model that followed up suspected losses.

**How it showed.** A transaction's home was recovered from a log that lacked it. The client resent its token, and a healthy group applied its part again.

**Cause.** Only the home has the retry record, and a recovery spent no tokens.

**Fix.** A group that is founded again refuses every unseen token that was made until then. Spending the next 30 s too would refuse all tokens for that long. So a token can still run twice if its client's clock was ahead by more than the time from the loss to the recovery, which must then be under 30 s.

**Test:** `TestNoTokenRunsThatALostEntryMayHaveRun`.

**Cost.** A write that waited through the outage gets `UNCERTAIN`.
