# B110: a leader says that it commits while a write waits (open)

**How it showed.** Found by fresh seeds: 7400002004 fails with "false comfort" at `ed50dd1` and `4df2f4c`. It passes at `58d8208`, where it may be another run.
Syncs take 250 ms, the leader's uplink is throttled at 3.0 s, and round trips grow at 4.4 s. At 4.7 s a write is overdue, and the leader's margin still says that the group commits.

**Not mended,** and not traced.

**Test.** `sim.TestASeedInWhichALeaderIsLateToSayThatAWriteWaits`, marked.
