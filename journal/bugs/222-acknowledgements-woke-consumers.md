# B222: every write to a stream ran its blocked consumers again

**How it showed.** A model that [read the queues' code](220-reading-the-queues.md) found it. An `XACK` took 3 ms while 10 groups were blocked on its stream, and 11 to 13 ms with 1,000 to 3,000.

**Cause.** Any change to a key ran the first request of each of its lines again.

**Fix.** A change now names its element, and [`command.Wakes`](../../internal/core/command/wakes.go) says whom that concerns. A new entry, or a change to the key as a whole, wakes every line.
A change to a group's progress wakes only that group's. Deliveries, consumers, the header and removed entries wake nobody.

**Tests.** `group.TestAnAcknowledgementRunsNoBlockedConsumerAgain` and `TestOneGroupsReadRunsNoConsumerOfAnotherAgain`.

**Cost.** One more lookup for each changed element of a key that is waited for.
