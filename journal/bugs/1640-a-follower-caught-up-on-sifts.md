# B1640. A follower that caught up on sifts stopped its group for 10 s

**Partly fixed.** A model found it on real processes, while it tried to break the [removal of ranges](../range-removal.md).

**How it showed.** A follower missed 267 small removals from a sorted set of 1.6 million members, and was then needed for a majority. No write succeeded for 10 s.

**Cause.** A removal of only 0.5% of a set was sifted, which takes about 120 bytes of the log, but reads every member. Catching up is bounded by bytes.

**Fix.** A removal of under a fiftieth of a set goes one by one, as in release 1.0. The same run now waits 0.6 s. With 82 removals of just over a fiftieth each, it waits 2.9 s.

**Test:** `command.TestASmallShareOfALargeSetIsNotSifted`.

**Cost.** Removals of 0.5% to 2% of a large set take longer, and log each member.

**What remains.** By reasoning, a follower that misses such a draining of two or more sets of that size can still need over 5 s. The cure is to count sifting in the bound on catching up, which was not tried. No test shows this.
