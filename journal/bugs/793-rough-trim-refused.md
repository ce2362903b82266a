# B793: trimming with ~ passed the limit on work

**How it showed.** It was found by a model that tested queues. With 50,000 unread entries, every `XADD … ACKED MAXLEN ~ 1000` was refused, so producers stopped when consumers were behind.

**Cause.** `dropOldest` counted only the entries that it removed, so it walked the whole backlog. Its limit of 10,000 also ignored the work for each group.

**Fix.** With `ACKED` it stops at the first entry that some group has yet to read. With `~` it stops once the request has done half of the work that it may.

**Test.** `command.TestRoughTrimmingStaysWithinTheLimitOnWork`.

**Cost.** None.
