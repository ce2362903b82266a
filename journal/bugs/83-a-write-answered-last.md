# B83: the stream checker gave up on a hold that was answered after its successor

Found by torture at the peak.

**How it showed.** `tappet torture --seats 2000000 --rate 150000 --party 4 --duration 10m --seed 1` was inconclusive on two coaches, just after every disk had been full. That history was not kept.
Two runs with mostly such faults were recorded, and the checker gave up on 22 and 27 windows in the same way. Both histories are valid: the second as a file too (30.8M operations). The store and the client were right.

**Cause.** Here is one seat of those runs, where a hold lasts 2 s and the disks were full for about 3:

| Called | Returned | |
|---|---|---|
| 37.07 | 40.22 | hold for A: ok |
| 37.29 | 39.96 | hold for B: ok |
| 40.03 to 40.16 | | three reads see B |
| 40.39 | 40.43 | a read sees B |

A's hold came first, and had ended by the time that it was committed; its reply was the slower. But until the last read, B's could as well have come first, then its end, and then A's. The search chose that.
A write was sure once its key had been seen after *it* returned, so B's was committed, and A's, the last write, was in no doubt at all. The last read then had no order.

**Fix.** A write waits until its key has been seen after the later writes that overlap it have returned too. So does whatever overlaps those, since a party's hold may have to move earlier on all its seats.
Only when to commit has changed. Every order is still replayed, so no bad history can pass by it.

**Test.** `check.TestAWriteThatIsAnsweredLastMayHaveComeFirst`. Both recordings are now valid as streams (41.2M and 30.8M operations). The second took 188 s of CPU, against 185 before.

**The limit.** A commit is still a guess. One history in a few thousand made to be hard, with a fifth of its requests unanswered and some delivered 10 s late, was inconclusive in another way:
a refusal was put down to an unanswered hold that in truth arrived later. No real run has been seen to do that.

**Review.** An independent review compared the checker with and without the fix, and found no wrong verdict. All three cases of the test fail without it.
Committing eagerly, the inconclusive ones fell from 96 to 84 of 60,000 small histories, and from 71 to 4 of 1,500 valid ones of 600 operations; none lost its verdict.
Keys that are only written, and the synthetic seats, kept at most 7% more operations pending at the peak.

It has one cost. A key that is read between the returns of two overlapping writes, and never again, now keeps them pending, as one that is not read at all always did.
That ends at an eighth of `--memory`, when all doubts are overruled, those of busy keys too. So 300,000 such keys no longer fit in 80 MiB, but do in 96. And beside 15,000 of them in 16 MiB,
3 of 40 streams went from valid to inconclusive, and 14 the other way; with the default memory all 40 were valid.
Unanswered writes still mislead an eager commit: with 5% of them on 16 busy keys, 6 of 12 streams were inconclusive, against all 12 before. At the real pace, five of 400,000 operations were all valid.
