# B128: a follower does not catch up in a group that is written at its limit

**Open.**

**How it showed.** Found by a developer, in a control for [B121](121-jitter-and-snapshots.md), on real processes with wide links and steady round trips of 200 ms. One group was written at 1.5 MB/s. A returning node had its snapshot after 6 s, and was still not ready after 170.
At 0.9 MB/s it was ready after 17 s. The group served throughout, with one voter fewer to spare.

**Cause.** A leader has about 256 KiB of a group's entries in flight to each follower (`inflightBytesMax`). That bounds the group's writes too, so at the limit one that is behind gains nothing on the others.

**Still open.** `sim.TestAFollowerCatchesUpInAGroupAtItsLimit` is marked. With three writers in place of ten, it passes.

No fix was tried. A higher bound would only move the limit. One that is behind needs more than the others get, or the writes must be slowed for it, and either changes what a returning node does to its links.
