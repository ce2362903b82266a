# B1701: BullMQ on node-redis recorded good jobs as failed

**How it showed.** A model that tested the proxy killed two nodes of three for 3 s. BullMQ recorded 12 of 50 jobs as failed, though all had succeeded.

**Cause.** The forwarder waited out an outage for BullMQ only if its library gave the name ioredis.

**Fix.** A proxy's patience depends on the request alone: its database, or BullMQ's keys. See [the decision](../forwarder-patience.md).

**Test.** `forward.TestPatienceDependsOnTheSettingsAndTheRequestAlone`, and `queues.TestLibrariesWithNoClusterModeLoseNoJobAndNoWorker`.

**Cost.** Every client of a proxy's numbered databases now waits out an outage, unless its patience is set.
