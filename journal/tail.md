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

## What is left

The profile at the peak is flat: the kernel's TCP 24%, keys 17, the Raft library 14, sleeping 6, the log 5. The prototype sends one entry and one question for a
whole node, where we send one for each group, and its loop is 40% busy to our 65. Raft for each group is what that buys.

**One loop bounds a node at about 300,000 commands a second.** With a Zipf skew the busiest of five is full at about 950,000 in all, and a rush onto eight coaches
(`--surge-rate 750000 --surge-coaches 8`) fills one node while the rest idle. Parsing and replying are a third of that loop. Moving them to a second thread when it is full is the next thing to try.

**A crash takes 0.2 s because of the kernel,** which frees a killed process's memory before it closes its sockets: 165 and 230 ms for 1 GB, on a shared machine.
The election and the client's new routes take about 40 ms after that. They had taken up to 150 ms more, since status and view each waited for a timer; now a change of leader wakes both.
With a node paused, service is back in 470 ms, from 545.

**With a history recorded, the gain is smaller.** The generator is then 1.4 to 2 ms late at p99. In the one quiet round of three, the old settings gave 8.3 ms and the new 6.4,
at 28.9 and 28.3 µs. Beside Redis Cluster the ratio did not improve: [docs/performance.md](../docs/performance.md).
