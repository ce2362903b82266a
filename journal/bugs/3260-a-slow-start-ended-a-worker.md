# B3260: a node that started slowly ended RQ's worker

**Who found it.** A model that reviewed the design, by reading. It is what [B1822](1822-a-node-that-had-just-started-refused-a-queue.md) left.

**How it showed.** A command in a numbered database waited for its node to start, and got `NOTDONE` after 0.8 s. RQ's worker sends a heartbeat as soon as the port listens, and exits after any error.

**Cause.** The node answered, although it had sent nothing on and could safely have hung up.

**Fix.** It hangs up, as it does on a job queue's pop. The worker reconnects and waits again, as it would for a Redis that is not yet listening.

**Cost.** A person who selects a database at such a node sees a closed connection, and not the reason. `PING` and database 0 still give that.

**Test.** `forward.TestANumberedDatabaseWaitsForItsNodeToStartWithinItsPatience` required the error, and now requires the hang-up. It failed so before the fix.
