# B1030: one script for a stopped group kept ioredis from getting any reply

**How it showed.** A model that tested the forwarder released a lock in a stopped group. Thirty later writes to a healthy group ran, and none was answered.

**Cause.** Every script of ioredis was taken for BullMQ's, and so waited without end. Replies go in order.

**Fix.** In database 0, the long patience now goes with a queue's slot, and not with a kind of command. A connection shows such a slot by a script with one of BullMQ's keys. That cures B1031 too.
To end the wait once another slot's command is behind it would have failed the jobs of a program that shares its connection with BullMQ.

**Test.** `forward.TestOnlyBullMQsSlotsMakeIoredisWaitOutAnOutage`.

**Cost.** Other scripts get an error after 1.7 s, as in release 1.0. A connection that is shared with BullMQ still waits as a whole while the queue's group is down.
