# B3083: a flush was acknowledged before it had an audit line

A model that tested the users and the audit log killed a node just after `FLUSHALL`. The cluster was empty, and no log said who had done it.

**Cause.** Lines were only queued, and written ten times a second.

**Fix.** A command that runs off the loop, as `FLUSHALL` and the operator's commands do, waits for its line before it runs. A flush in a transaction, a batch or a script cannot wait there, since it runs on a loop or in the engine. So its reply waits instead. If the file cannot be written, the first kind gets `ERR` and the second `UNCERTAIN`.

One plain `write` on the spot would have outlasted a killed process, but not a power cut, and a file that hangs would have stopped the engine. Our first version set a flag in the call from the engine's thread. A request in overtime outlives its call, so the flag now has memory of its own.

**Cost.** Each such command takes one more sync. A process whose audit log cannot be written refuses them, so an operator must mend that, or use another node. A process that is killed between a script's flush and its line can still lack that line, but has acknowledged nothing.

**Test.** `front.TestAFlushIsInTheAuditLogBeforeItIsAcknowledged` and `TestAFlushThatCannotBeRecordedIsNotAcknowledged`.
