# B1450: a node that has been cut off for 15 s can stop a BullMQ worker

It is what [B1440](1440-an-election-stopped-a-worker.md) left.

**How it shows.** Found by a model that tested that fix. Workers with default settings reconnected at cluster addresses, and hung for good although the majority served.

**Cause.** Such a node says `cluster_state:fail`, as one of Valkey does. After that answer, or an error, ioredis never ends its `connect()`.

**Why it stayed open.** We thought that only the answer `ok` spares the worker, and the node cannot tell whether the others serve. To say `ok` to every connection that names ioredis was considered, and not built.
A monitor that uses that library sends the same commands as the ready check, and would be told that a dead cluster is well. The cure belongs in ioredis.

**Fix.** A model that reviewed the forwarder saw that ioredis hangs only if `CLUSTER SLOTS` succeeds first. So a node that would say `fail` refuses that too, and ioredis asks another.
Tappet's own client sends `CLUSTER SLOTS ANYWAY`, since it must connect during an outage or a restore. Older nodes ignore the word.

**Test.** `queues.TestANodeThatIsCutOffStopsNoWorker` connects 30 clients of ioredis. It used to require `cluster_state:ok`, which was only one way to spare them.

**Cost.** A stock cluster client, or a proxy of release 1.1, cannot start while every node says `fail`.

**What is left.** By its code, ioredis puts its second question to a node of the table that it got, so it can still hang if that table names a node that says `fail`.
