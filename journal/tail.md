# Where the last milliseconds are

## The problem

With one loop and effects in the log, the peak's write p99 was 7 ms: three quarters of Redis Cluster's, where the aim is a third.
A prototype without the Raft library reaches 3.0 to 3.2 ms on the same machines. Throwaway builds timed each phase of each turn,
each sync, and each request inside its group, and read the kernel's account of how long threads waited for a core.

Figures are from `tappet bench --duration 6s --check=false`, variants in turn, one number a run, on virtual machines of 32 cores
that ran nothing else, with steal time of 0.2% at most unless it is given. Two machines differ by more than two variants do.

## Wrong guesses

- **The generator's collector.** With `GOGC=off` for it alone, p99 was 8.6 and 8.1 ms against 7.6 and 8.6, on a shared machine.
- **The log's growth.** In one run of two minutes, a sync's p99 fell from 4.4 ms to 0.9 just when the log stopped growing. That was chance. Segments made
  beforehand changed little (6.2, 5.4 and 10.8 ms against 6.6, 6.6 and 5.6), and on a quiet machine no way of growing a file cost its neighbours 0.4 ms.
  The 4 ms was one tick of the kernel's. An asynchronous, durable write is finished by a kernel worker on the one core that takes the disk's interrupts,
  and other work had been running there. **So keep busy programs off that core.**
- **Huge pages.** No CPU was saved (28.6, 29.7 and 27.9 µs against 28.8, 29.2 and 28.4), and making them stalled the node.
- **Shorter turns.** At 120 µs the median fell by 0.4 ms, and p99 rose by 0.7.

## What it was

The generator sent its requests 0.46 ms late at p99 beside the prototype, and 1.0 ms late beside us, though it was the same program. Its threads waited six
times as long for a core, on a machine that was mostly idle. This kernel packs threads that seem light onto few cores. Our loop changed threads whenever it had
waited for another goroutine, so it kept seeming light, and whoever it woke was put on its core, behind its turn.

| The peak | Write p50, ms | p99 | CPU, µs |
|---|---|---|---|
| Before | 2.85, 2.64, 2.64 | 6.8, 5.3, 6.0 | 29.0, 27.5, 27.3 |
| The client does not sleep to gather calls | 2.42, 2.51, 2.37 | 5.8, 5.9, 5.9 | 28.8, 29.2, 28.4 |
| *On a second machine:* that, with prefetching | 2.45, 2.46, 2.37 | 6.0, 6.6, 5.4 | 28.8, 29.3, 28.5 |
| and the loop keeps its thread | 2.17, 2.04, 2.05 | 6.2, 4.5, 4.3 | 31.8, 30.6, 30.7 |
| and yields when it does not rest | 2.27, 1.98, 2.02 | 7.4, 4.2, 4.1 | 32.6, 30.0, 30.5 |
| keeps its thread, with turns of 400 µs and not 250 | 2.65, 2.40, 2.64 | 4.8, 5.3, 4.9 | 28.3, 25.9, 27.8 |

A loop that keeps its thread takes more turns, and so more CPU. We gave that back with a pace of **350 µs**; on a third machine 320 had the p99 of 250, for 2 µs less.
The client's gap of 50 µs a link is now kept only from 1 ms up, since Go rounds a shorter sleep to that anyway.

## Cache misses

At 800,000 a second, finding keys took 23% of a node's CPU: six misses, each waiting for the last. A turn's lookups now go down together, a link at a time.
That needs bisection in a page, where we had walked from a guess. In `go test ./internal/core/kv -bench Booking/^64`, on a shared machine, a lookup
went from 0.9 to 1.4 µs to 0.5 in a batch, and to 1.6 to 1.8 alone. At the peak it makes no difference. At 1M a second, the median went from 231 and 42 ms to 23 and 19.

## Not kept

| | Gain | Why not |
|---|---|---|
| One two-way stream for each pair of nodes, so that no bare acknowledgements are sent | 0.2 to 1.4 µs; 18 µs at 10,000 a second; on five machines 0.2 to 0.7 ms of a median of 5.5 | The p99 did not move. One side's hang-up would cut both ways, and fault injection would have to learn of it. The code is that of `231cf51` |
| Turns of 600 µs on five machines 1 ms apart | a seventh of the CPU | p99 was 19.7 and 8.8 ms against 14.8 and 15.2, with 2 to 16% steal: nothing to go on |
| Giving clients 500 or 200 µs of a turn, and not 1,500 | none at 1M a second, or in a rush | |

## A second look

Figures here are from `tappet bench --check=false` with runs of 7 to 9 s, and a switch for each variant. Steal time was under 1.5%, and runs with more are left out.

**Most of the tail on one machine is the kernel's choice of cores.** Taking things away one at a time showed it:

| The peak, three runs | Write p99, ms | p99.9 | The generator's lateness, p99 |
|---|---|---|---|
| As it is | 13.8, 6.5, 5.4 | 23, 13, 9 | 3.1, 1.6, 1.1 |
| No snapshots | 6.6, 5.9, 5.8 | 14, 17, 11 | 1.8, 1.3, 1.7 |
| No garbage collection, so that every page is new | 17.5, 12.9, 9.3 | 25, 36, 22 | 4.0, 3.0, 1.9 |
| Each node and the generator on cores of its own, by `taskset` | 4.2, 4.0, 4.1 | 17, 14, 19 | 0.4, 0.4, 0.3 |
| All three | 4.3, 3.4, 3.7 | 5.2, 4.1, 4.5 | 0.4, 0.3, 0.3 |

`bench` does not pin, since Redis Cluster would have to be pinned to match, and a user's nodes have machines of their own. It only keeps its generator to half of the cores.
With all 32, the generator's own threads took a rush's p99 from 33 to 537 ms.

**A rush filled one node because of how leaders were dealt out.** We had blamed the loop, and meant to give it a second thread. But a profile showed one node full and four at a quarter, though the
eight coaches were in four groups. Tags that differ in their last digit have slots 4,096 apart, which is 15 groups of 60, and leaders took turns in fives. So every coach of a train had one leader.
Now a node leads neighbouring groups. On twelve shared cores the rush went from 250,000 to 600,000 answers a second, and no request fails any more. Each busy node is still near its limit: the worst second is anything from 20 ms to 2 s.

**The first attempt's mark pays,** though 62% of the peak's writes change something. [effects.md](effects.md) says how it is kept safe.

| | Every token recorded | With the mark |
|---|---|---|
| The peak: CPU an operation, µs | 31.7, 31.4 | 28.8, 29.6 |
| A rush: the worst second's p99, ms | 39 | 20 |
| 1M a second: answered | 827,000 (2% steal) | 945,000 |

Looking for a finished sync at the end of a turn, and not at its start, took the median from 2.59 and 2.54 ms to 2.32 and 2.42.

Tried, and not kept:

| | Result |
|---|---|
| A log in memory with no pointer for each entry | We took those pointers for most of a collection's 45 to 70 ms of CPU. It still took 20 to 60: the rest is the tables' pages, and faults on the collector's own memory |
| Three or four of Go's processors for a node, and not six | p99 4.9 to 6.9 ms against 5.0 to 10.2: less than runs differ |
| Short scheduler slices (`sched_setattr`), for the servers, the generator or both | p99 6.2 to 6.7 ms against 5.0 and 9.2 |
| Delayed acknowledgements on peers' streams (`TCP_QUICKACK` off) | no CPU saved, at the peak or at 10,000 a second |
| The loop yields every 5 ms, before Go preempts it | 3 µs less CPU, but p99 7.0 and 6.3 ms against 5.3 |

## What is left

The profile at the peak is flat: the kernel's TCP 24%, keys 17, the Raft library 14, sleeping 6, the log 5. The prototype sends one entry and one question for a
whole node, where we send one for each group, and its loop is 40% busy to our 65. Raft for each group is what that buys.

**One loop bounds a node at about 300,000 commands a second.** With a Zipf skew the busiest of five is full at about 1M in all. Parsing and replying are a seventh of a busy loop, and up to 40% of one that
has a rush to itself, so a second thread for them would not reach the targets. Several engines in a node have not been built; ten nodes on the machine stand in for that.

**A crash takes 0.2 s because of the kernel,** which frees a killed process's memory before it closes its sockets: 165 and 230 ms for 1 GB, on a shared machine.
The election and the client's new routes take about 40 ms after that. They had taken up to 150 ms more, since status and view each waited for a timer; now a change of leader wakes both.
With a node paused, service is back in 470 ms, from 545.

**With a history recorded, the gain is smaller.** The generator is then 1.4 to 2 ms late at p99. In the one quiet round of three, the old settings gave 8.3 ms and the new 6.4,
at 28.9 and 28.3 µs. Beside Redis Cluster the ratio did not improve then. For today's, see [docs/performance.md](../docs/performance.md).
