# B66: a slow leader stayed, because its cell had no majority without it

Found by fresh seeds of the simulator.

**How it showed.** Seed 5100050617, one of 60,000, missed the 5 s. A node with a thin uplink won an election, and led for 2.7 s without
acknowledging a write, beside three sound voters. With leases and slow clocks, the failovers before and after took the rest.

**Cause.** A node looked for a rival only among its cell as a whole, as if that were one group. But a cell has up to nine nodes, and a group five.
This cell had six, of which two were dead. So no peer had a majority of it without the slow node, though three had one of the group. The node never
handed over, and resigned only once the group had stalled. A leader that was slow but did not stall stayed on.

The flaw is older than the fixes of B34 to B38: both tests fail at 8d8a9ea too. The judge was right.

**Fix.** While a node hears too few peers to make a majority of its cell, it also looks for a rival in each group that it leads.
Over 160 runs of the second test's script, at several rates and sizes, the longest gap between writes fell from 5.6 s to 2.3 s.

**Tests.** In `sim`: `TestASlowLeaderGivesWayThoughItsCellNeedsIt`, `TestAThinUplinkDoesNotStopAGroupThoughItsCellNeedsIt`.

**Cost.** Such a node stands aside in all its groups, as any slow node does, even those that cannot do without it. Nothing changes in a cell of five whose groups are not moving.

**The limit.** Peers that are heard count, however slow they are. If the cell's majority needs one of those, the node still resigns only for a stall.
To judge by groups always could be worse: between distant sites, every node may lead some group that would be quicker elsewhere.

**Review.** An independent review saw both tests fail without the fix, and ran 48 half-down cells of six to nine nodes, with uneven links, for 90 s each, with and without it.
No group that had a majority was left without a leader. But leaders that never changed now do, in 20 of the 48, and the longest gap between writes rose from 0.6 s to 1.4 s (2.0 s in six runs of seven minutes).

**The remainder.** A group could then change leader 17 times in five minutes, where the guarantees say about twice a minute. It came back at the very end of the probation,
so its loss came just after that, and was never taken for a relapse. The large cell only made it plain: any node that leads only such a group would do the same.
Now the probation after a rest also lasts until 5 s after the last group came back.
The test is `sim.TestASlowNodeThatItsCellNeedsTakesAGroupBackOnceAMinute`. A second spell may now cost a rest of 50 s for up to 5 s longer.
A fault that shows only after a node has led well for that long still counts as a new one. A fixed 25 s after the probation would cover that, but doubled the rest for a second, separate spell (`TestLeaderShortOfCPUGivesWayUntilItHasRecovered`).
A second review found no fault in this, by reading and in [B59's runs](59-a-wrong-mtu.md).
