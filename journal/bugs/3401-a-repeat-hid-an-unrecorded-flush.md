# B3401: a forwarder's repeat acknowledged a flush that had no audit line

A model that tried to break the fix of [B3083](3083-a-flush-had-no-audit-line.md) filled the volume of a node's audit log. An admin's script then emptied a numbered database, and got `OK`.

**Cause.** The node answered `UNCERTAIN`, so the forwarder repeated the request. The repeat was answered from the retry record, did not run, and so did not wait for the log.

**Fix.** While the log is failing, a script's flush gets an error, and does not run. A repeat of an admin's script also waits for the log.

**Cost.** By reading, a line is still lost if the leader dies between a script's commit and the line's sync, since the next leader answers the repeat. Nobody has shown that.

**Test.** `front.TestAFlushThatCannotBeRecordedIsNotAcknowledged`.
