# B1450: a node that has been cut off for 15 s can stop a BullMQ worker

This bug is open. It is what [B1440](1440-an-election-stopped-a-worker.md) left.

**How it shows.** Found by a model that tested that fix. Workers with default settings reconnected at cluster addresses, and hung for good although the majority served.

**Cause.** Such a node says `cluster_state:fail`, as one of Valkey does. After that answer, or an error, ioredis never ends its `connect()`.

**Why it is open.** Only the answer `ok` spares the worker, and the node cannot tell whether the others serve. To say `ok` to every connection that names ioredis was considered, and not built.
A monitor that uses that library sends the same commands as the ready check, and would be told that a dead cluster is well. The cure belongs in ioredis.

**Test.** `queues.TestANodeThatIsCutOffStopsNoWorker`.
