# B35: a majority with two lagging nodes waited up to 23 s

Found by an independent review of `8d8a9ea`.

**How it showed.** Two nodes returned as two others failed. With a few MB of data and round trips of 80 to 250 ms, the last group served after 7 to 23 s.

**Cause.** A leader sent a peer two snapshots at a time. Each takes about five round trips however small it is, and 60 groups took turns.

**Fix.** A group that has no majority without snapshots, or has stalled for 1.2 s, does not wait its turn: up to 64 snapshots, of 32 MiB together, go to a voter at once. Groups that serve
still go two at a time, so a node that returns to a sound cluster fills no link. The receiver took in 16 of them at a time, until [B65](65-sixteen-snapshots-at-a-time.md).

**Tests.** `sim.TestGroupsThatWaitForSnapshotsDoNotTakeTurns`, `slow.TestAMajorityWithTwoLaggardsServesInTime`, `engine.TestUrgentTransfersAreBoundedInNumberAndInBytes`.

**Cost.** The receiver holds up to 32 MiB more for each sender. Each transfer keeps at least 32 KiB in flight, so a thin link may queue up to 2 MiB for a peer while groups are stopped.

**The limit.** What a majority lacks must cross its links. A node that sends D bytes to each of two peers, over an uplink of B a second, needs 2D/B:
3.2 s for 200 MB at 1 Gbit/s. On long links, each 64 snapshots or 32 MiB also takes five round trips, and one more for each doubling of a snapshot beyond 32 KiB.

**Review.** An independent review found two holes, both mended.

- A receiver had 16 places for all senders. One with a thin uplink could now take them all, and keep out its successor's snapshots for as long as its own crawled.
  Each sender now has places of its own (`peer.TestOneSendersBodiesDoNotKeepOutAnothers`).
- Any group whose write had waited 500 ms, or whose leader was new, counted as stopped. It then sent at once snapshots that no majority needed
  (`sim.TestSnapshotsThatNoMajorityNeedsTakeTurns`, `consensus.TestSnapshotsAreUrgentOnlyForAGroupThatHasStopped`).

A second review read both mends, and found no fault. A voter that is wrongly taken to have the log delays the urgent snapshots by no more than the stall of 1.2 s.
