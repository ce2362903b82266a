# B3766: one user's costly patterns close other users' subscribers

This bug is open. No fix has been tried. It is what the fix of [B814](814-patterns-stopped-publishing.md) cost, and a model that listed the known bugs named it.

**How it shows.** One user subscribes to 500 patterns that nearly fit everywhere, and a message is published on a channel of 4,000 bytes. Another user's subscriber of `news:*` is closed. It loses nothing in silence.

**Cause.** A hub spends at most 2 MiB of comparing on one message. Beyond that it has not tried every pattern, and so reports a gap to all who have any.

**What a fix needs.** The hub would have to know each pattern's user, give each user a share of the work, and report the gap only to that user's listeners. Its table has only the patterns and their counts.
To try cheap patterns first would not do, since enough cheap ones cost as much.

**Test.** `publishing.TestOneUsersCostlyPatternsCloseNoOtherUsersSubscriber` is marked.
