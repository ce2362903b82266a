# B753. A token was applied twice across a recovery

**Found by:** a model that followed up suspected losses.

**How it showed.** A transaction's home was recovered from a log that lacked it. The client resent its token, and a healthy group applied its part again.

**Cause.** Only the home has the retry record, and a recovery spent no tokens.

**Fix.** A group that is founded again refuses every unseen token that was made until then.

That missed a token from a clock that was ahead, which may be by 30 s. To spend those 30 s too would refuse every client's tokens after the command had reported success.
So the command waits until the lost nodes have been silent for 30 s. It does so only if some log shows a write across slots, since any other lost write has left nothing behind.

**Tests:** `TestNoTokenRunsThatALostEntryMayHaveRun` and `TestARecoveryWaitsUntilNoTokenOfALostJourneyCanBeAhead`.

**Cost.** A write that waited through the outage gets `UNCERTAIN`. A recovery is up to 30 s later if it is run that soon after some node went down or came up.
