# B1422: after a restore, the ledger missed a feed that came and went

**How it showed.** Found by a model that tested the fix of [B860](860-ledger-misses-a-deleted-feed.md). The ledger lacked a sale, and reported no gap.

**Cause.** A restore dropped the count of declarations of a slot that had no feed left. It could also set a count back, and new feeds then brought it to the number that the ledger expected.

**Fix.** A slot keeps the sum of its feeds' first eras in place of their count. Eras come from the time, so two histories do not reach the same sum. The ledger takes away the eras of the feeds that it finds, and must arrive at the sum that it knew, or at zero. A restore keeps the sums of all slots.
Forgetting a count whenever a slot is listed without one was rejected, since the ledger need not run between the restore and the next feed.

**Tests.** `feeds.TestARestoreHidesNoFeedThatCameAndWent`, and more cases of `changes.TestAFeedThatCameAndWentIsAGap`.

**Cost.** The gap no longer says how many feeds were missed. The number takes a few more bytes, and is part of format level 11, which no release has had.
