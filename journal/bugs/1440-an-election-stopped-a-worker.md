# B1440: one election could stop a BullMQ worker for good

**How it showed.** A model that steadied the tests saw BullMQ's test fail 17 times in 30 at a cluster address, when nodes were frozen for a moment. [The test was then eased](../steady-tests-clients.md), and the manual asked for an option.

**Cause.** A node said `cluster_state:fail` whenever it knew of no group that commits, as in an election in a cluster of one group, or just after a pause. If ioredis reads that while it reconnects, its `connect()` never returns. Redis says `fail` only after its `cluster-node-timeout` of 15 s.

**Fix.** A node that has known a group to serve says `fail` only after 15 s in which it ran and knew of none. It says so at once at its start and during a restore, so a script that waits for `ok` still works.

**Tests.** `queues.TestNoNodeCallsItsClusterFailedDuringAFailover` fails without the fix. `cluster.TestAClusterFailsOnlyAfterALongOutage` has the times. BullMQ's test has the default ready check again.

**Cost.** A monitor that reads `cluster_state` learns of an outage 15 s later. `cluster_slots_ok` and the health signals are as quick as before. Each node looks through its groups once more each second, which was not timed.

**What is left.** The fault in ioredis remains, so a worker can still hang after a longer outage, or if it asks a node that has just started. It does the same on Valkey. That is [B1450](1450-a-long-cut-stops-a-worker.md).
