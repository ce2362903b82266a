# B1410: a message that was repeated for a slow subscription came again after a failover

**How it showed.** A model that tested publishing killed a leader just after a pipeline of `SUBSCRIBE`s. One message came twice in 4 rounds of 15.

**Cause.** The progress that went with a repeat could be 5 ms older than that, so the listener asked the next leader for too much.

**Fix.** A hub works its progress out afresh for a repeat. Ten rounds then had none twice.

**Test.** `front.TestAHubsProgressCoversWhatItRepeats`.

**Cost.** One more pass over the slots for each such round.
