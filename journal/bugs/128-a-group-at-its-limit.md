# B128: a follower does not catch up in a group that is written at its limit

**How it showed.** Found by an AI model, in a control for [B121](121-jitter-and-snapshots.md), on real processes with wide links and steady round trips of 200 ms. One group was written at 1.5 MB/s. A returning node had its snapshot after 6 s, and was still not ready after 170.
At 0.9 MB/s it was ready after 17 s. The group served throughout, with one voter fewer to spare.

**Cause.** A leader has about 256 KiB of a group's entries in flight to each follower (`inflightBytesMax`). That bounds the group's writes too, so at the limit one that is behind gains nothing on the others.

**Fix** (`consensus/catchup.go`). A higher bound would only move the limit, so one that is behind must get more than the others. The library has one window for all followers, but it counts the lengths of
the entries that its storage shows it, and it reads applied entries only for a follower that is behind. We show it those at an eighth of their length, and send them as the log has them. Such a follower gets up to 2 MiB
in a round trip, while the group still commits 256 KiB. The link's own window still bounds what is on the wire.

**Considered, and not built.**

- A wide window for all, with a bound on what a group has not committed. Writes would wait before they run, and reads behind them.
- Appends of our own beyond the library's window. That needs a second record of what each follower was sent, and of when that is void.

**Cost.** A leader keeps copies of up to 2 MiB of a group for a follower that is behind, and never more than the log that it has kept.

**What is left.** A follower whose link or disk is no faster than the group's writes still stays behind. One that is only far from the others [has since been mended](1382-a-far-follower-never-catches-up.md). To slow the writes for it would let a slow minority slow its group.

**Test.** `sim.TestAFollowerCatchesUpInAGroupAtItsLimit`, unchanged but for its mark.
