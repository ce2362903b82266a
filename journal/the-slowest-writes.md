# The slowest writes

This follows [the engine on every core](engine-on-every-core.md). **The problem:** five nodes of four cores answered 460,000 requests a second, but held a write p99 of 10 ms only up to 320,000 or 380,000.
So the limit was the slowest 1%, and not the CPU. Three times Valkey Cluster needs about 450,000.

**The last changes had not been shown to help five nodes,** and one pair of runs did not show it either. At 380,000 for 25 s, `cba22a2e` had a write p99 of 14 ms, and `3bf3f759` had 32, though with 7% steal time.

## Finding the causes

A throwaway build logged every turn of over 2 ms, every sync of over 3, and every checkpoint and collection, by the clock that `perf record -k CLOCK_MONOTONIC` uses. It ran on the Xeon, under Linux 7.3, with `tappet bench backend --cores-per-node 4 --rate 420e3 --duration 24s --phases --by-second`.

| Cause | What showed it |
|---|---|
| A busy loop held up the kernel's thread that finishes syncs | Slow syncs ended at all five nodes together, on multiples of 4 ms, which is the scheduler's tick. |
| After any stall, the busiest node took several turns of 3 to 5 ms in a row | It had 20 to 80 turns of over 2 ms in each second, and the others had almost none. |
| The collector | Each node had one collection in 13 to 15 s. It made turns of 10 ms, for 4 to 7 of which the loop had no core, and left a backlog for 150 ms. |

**A wrong guess:** that checkpoints made the syncs slow. They were being written for up to a third of the time, and overlapped a third of the slow syncs.

## Syncs: a long time slice ([B2330](bugs/2330-a-busy-loop-held-up-every-sync.md))

The disk has one queue, whose interrupts go to one core. A durable asynchronous write is finished there by a `kworker`, which must run twice: to ask for the flush, and to report it.
`perf record -C 31 -e sched:sched_switch -e sched:sched_waking` gave its waits for that core in 2 s. Three nodes had 230,000 requests a second, with an engine's seat on that core. Each row is one run.

| The seated loops | Waits of over 1 ms | All its waits, ms | A typical sync, µs | The slowest 1% |
|---|--:|--:|--:|--:|
| As they were, while another program also stalled the disk | 512 | 1,676 | 751 | 36,510 |
| Call `sched_yield` in each turn | 113 | 897 | 470 | 2,538 |
| Have slices of 0.1 ms | 128 | 1,115 | 487 | 3,009 |
| **Have slices of 30 ms** | **14** | **220** | 414 | 1,479 |

It seems backwards, but the scheduler lets the thread with the shorter slice go first. We chose 20 ms, and only for a loop that has just had its seat to itself for half a second.

**A thread for the log lost.** It wrote and synced by calls that wait, and so needed no `kworker`. In five runs in turn at 200,000, a request cost 36.0, 36.0 and 36.6 µs of CPU with it, and 33.8 and 34.0 without.
A typical sync took 411 to 427 µs, against 436 and 450, and the slowest were no quicker. It was a patch of 30 lines for that measurement, and handled no errors, so we did not commit it.

## Long turns: portions

The busiest node leads little but the most popular train's group, which runs on one thread. That thread was 87% busy. After a stall of a few milliseconds it took in 540 requests at once, which overfilled the turn and sent the rest to the pacer's lanes.
A write needs three turns of its leader, so each such burst cost over 10 ms. Now the loop runs what it has taken in portions of about 0.6 ms, and hears its peers between them.

These runs of 7 s took turns on three nodes with `--skew 1.5 --rate 200e3`, which gives one group 90,000 requests a second. They used a prototype with portions of a fixed size. Others used the disk, so only the reads compare.

| | Read p99, ms | p99.9 | µs of CPU a request |
|---|---|---|---|
| Whole turns | 10.4, 9.7 | 13.7, 12.9 | 32.1, 31.8 |
| Whole turns, always after a turn for the peers' frames | 13.4 | 22.0 | 32.5 |
| **Portions** | 7.1, 6.5 | 12.1, 8.8 | 32.2, 32.0 |

A portion's size goes by the time that requests have really taken, so a node with more helpers or cheaper requests has larger ones. It also grows with the queue, because an overloaded node needs the CPU more than the short turns.

**Dropping the turn for the peers' frames made no difference that we could show.** In two pairs of runs at 108,000 a second for one group, the read p99 was 4.6 and 6.7 ms without it, and 5.8 and 6.9 with it. The write's was 6.0 and 12.8, against 6.6 and 7.9.

## Both together

These are the traced runs, one for each build, on five nodes of four cores at 420,000 a second for 24 s. The generator had only eight cores, and was nearly full. Steal time was under 0.5%, and both histories were valid.

| | Write p50, ms | p99 | A typical sync with its wait, µs | Syncs of over 3 ms | Turns of over 2 ms |
|---|--:|--:|--:|--:|--:|
| Before | 5.3 | 21.5 | 802 | 1,043 | 1,176 |
| After | 4.1 | 15.6 | 512 | 980 | 229 |

So the typical sync gained much, but **the number of slow ones hardly fell.** After the change, 13 of the 24 seconds had a write p99 of 10 ms or less, and none had before. Seven of the other eleven had a collection or a shift of the load.

A later run of the same command, with `0cb0075f`, answered only 391,000 a second. The generator then took 15.4 µs a request, which is more than its six threads had, and a typical write spent 3.3 ms in its node. So this rate needs all 32 cores.

**On an EPYC they gained nothing.** These runs of 20 s took turns on five nodes at 280,000 a second, under Linux 6.18. A request cost 46 µs there, and the slowest waited mostly at the client loops, which neither change helps.
We did not trace why its slowest syncs stayed as they were.

| | Write p50, ms | p99 | The slowest 1% of syncs, ms | Steal time, % |
|---|---|---|---|---|
| Before, `34f391ae` | 6.9, 8.8, 5.0 | 39, 151, 21 | 4.9, 6.1, 3.1 | 4.6, 10.9, 0.9 |
| After, `349d1547` | 8.6, 5.2, 5.0 | 44, 23, 61 | 5.9, 3.5, 3.3 | 12.1, 1.6, 0.4 |

**The pipelined load is no worse.** These runs of 6 s took turns on three nodes of four cores at 1.2M a second. The first pair had 8 to 10% steal time.

| | Write p50, ms | p99 | p99.9 | µs of CPU a request |
|---|---|---|---|---|
| With neither change | 3.9, 2.7 | 9.7, 6.8 | 23, 32 | 5.4, 5.4 |
| With both | 3.9, 3.0 | 8.6, 6.1 | 16, 8.6 | 5.3, 5.4 |

## A frozen node, and a backup

These builds also had idle helpers that send replies, and rarer collections, so neither result is this page's own gain.

**After a freeze, the backlog drained in 0.89 s,** where [it took 1.16](losing-a-node.md). That is one run of `--rate 300e3 --trains 1000 --duration 9s --event pause`, and the old figure was at only 220,000.
The node that took the popular group served 190,000 to 230,000 requests a second for 0.35 s. The first 0.5 s is still the clients' timeout.

**A backup** of 45 MB was taken four times in a row from three nodes at 200,000 a second. Its three seconds had write p99s of 31, 7.9 and 7.8 ms, and the six before had 4.3 to 12.8. In the first of them, nodes collected garbage and the disk stalled.
It cost each node about a fifth of a core, over a third of that for TLS handshakes, since each chunk has a connection of its own. To keep the connection would make a backup quicker, and so no gentler. We changed nothing, and have not timed a large one.

## What stands in the way

**We have not shown 450,000 a second within 10 ms.**

- **A write has little to spare.** At 420,000 its median is 4 ms, so any stall of 6 ms is too long, and a p99 allows those for 0.6 s in a minute.
- **About seven times a second, every node's sync still takes 3 to 5 ms.** The `kworker` still waited over 1 ms for its core 9 to 22 times a second. We suppose that it had then had more than its share, and the rest may be the host's disk.
  A `sched_yield` in each turn, beside the long slice, left almost none in one run and 15 in another. That was too unclear a gain, and it would also yield to the collector. Nodes on separate machines do not stall together.
- **A growing log is slower.** For the first half minute of a rush, about 5% of frames extend a file, and a worker writes those. They took 1.3 ms, and were a fifth to a half of the slow syncs.
- **The most popular group runs on one thread.** At 95,000 requests a second, its scripts took 35% of that thread's busy time, its reads 12%, prefetching 5%, applying 7%, the peers' frames 25% and the log 3%.
  A helper could take the reads, as it does [trials](../spec/trials.md). By those shares that would gain about a tenth, and we did not build it.
