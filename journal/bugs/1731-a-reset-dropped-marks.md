# B1731: a reset dropped the marks of writes that were answered after the close

**Who found it.** The simulator, in its first hundred seeds with forwarders. It was never in a release.

**How it showed.** A client timed out a pipeline that was being served, closed, and resent the writes to which it had no replies. Some ran twice.

**Cause.** The close marked the unanswered writes. The forwarder then answered some, since the client might only have closed its own half. That brought a reset, which replaced the marks with those of the writes that were unanswered by then.

**Fix.** A write that is answered after the end of the input still counts as unanswered.

**Test.** `patience.TestAWriteThatIsAnsweredAfterItsClientHasClosedKeepsItsMark`, and `sim.TestForwarderSeeds`.

**Cost.** A connection that has closed its half keeps 24 bytes for each write that was still to be answered, until it ends.
