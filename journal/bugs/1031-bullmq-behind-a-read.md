# B1031: BullMQ's scripts failed with a read that was ahead of them

**How it showed.** A model that tested the forwarder called `queue.getJob` on a worker's connection in an outage of 3 s. Good jobs were recorded as failed.

**Cause.** Only scripts had the long patience, but all that waits on a slot fails with the command at its head.

**Fix.** All of a connection's commands for a queue's slot have the same patience. See [B1030](1030-one-script-stopped-ioredis.md).

**Test.** `forward.TestOnlyBullMQsSlotsMakeIoredisWaitOutAnOutage`.

**Cost.** Those reads wait out an outage too.
