# B1452: a minority of slow disks made elections fail again and again after a reboot

A model that tested restarts found this on real processes. With syncs of 450 ms on two nodes of five, all groups served only 6 to 8 s after a reboot. If just one quick node rebooted, they stopped for up to 22 s.

**Cause.** A candidate waited for the disks of the quickest majority. But with a suspect among them, an election needs one voter more. So each candidate gave up before the slow vote was synced.

**Fix** (`consensus.Replica.ticksForQuorum`). The waits for disks and for links both go by the slowest voter that a quorum needs, by the voters' standings. Those two cases now take at most 3.6 s and 1.9 s. Nothing changes in who counts.

**Test.** `sim.TestARebootThatNeedsASlowDiskServesWithin5s`.

**Cost.** If such a candidate dies, the next stands up to 1.2 s later.
