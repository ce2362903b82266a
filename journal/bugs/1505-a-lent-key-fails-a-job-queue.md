# B1505: a job queue's write to a lent key was given up after 25 s

**How it showed.** A model that worked on [B1413](1413-a-lent-key-holds-up-its-neighbours.md) had a key lent to a stopped cell, and wrote to it through a proxy as BullMQ would. It got `TRYAGAIN` after 24.7 s, though such a client has no limit while it stays.

**Cause.** A write that has waited in vain for a loan is not sent again shortly before its deadline. That rule did not ask whether the deadline would be renewed.

**Fix.** It now does.

**Test.** `dispatch.TestAContendedWriteOfAJobQueueGoesOnWhileItsClientStays`.

**Cost.** The write waits for as long as the loan lasts, and meanwhile holds up others as in B1413.
