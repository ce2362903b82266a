# B1381: two slow syncs moved an idle leader

The comparisons with Valkey sometimes met a change of leader on a busy machine, and had been made to allow two. Those runs kept no logs, so a model looked for every way in which that can happen with no fault.

**Cause.** A node judges its disk by the quicker of its last two syncs, and gives way if it has a rival in five stretches of eight, of 160 ms each. But a disk with nothing to write was probed only once a second.
So two syncs that were slow by chance counted in six stretches running, though the disk was no worse than its peers'.

**Fix** (`leading.Policy.probePause`). While a node has a rival, it probes an idle disk every 80 ms. It then gives way only if about ten syncs were slow.

**Test.** `sim.TestNoisyDisksMoveNoIdleLeaders`.

**Cost.** An idle node that is slower than its peers syncs one byte up to twelve times a second.

**What else was tried,** on real processes, with clusters of three that were written, read or nearly idle:

| On all nodes alike | Cluster-seconds | Changes of leader |
|---|---|---|
| 24 busy loops on four cores | 360 | 0 |
| The file system frozen, for 15 ms to 1.5 s at a time | 280 | 0 |
| Every process stopped, likewise | 280 | 0 |
| Bursts of 60 busy loops on four cores | 1,440 | 1 |

In that one, the kernel had starved the leader for most of a second. Its own turn and disk took 44 ms, while its successor's had not passed 6 ms. That is the slow leader of [the guarantees](../../docs/guarantees.md), and it is meant to give way.
