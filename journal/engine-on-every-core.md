# The engine on every core

This follows [the engine under a backend](engine-under-a-backend.md). **The problem:** five nodes of four cores held 320,000 requests a second. At 440,000 the write p99 was 31 ms, with only 2.5 cores of each node busy.
One node of eight cores fell behind at 250,000, and never recovered. The new target was 500,000 at a write p99 of 10 ms.

All runs were on virtual machines that others used too. On the Xeon, the same request cost 23 to 43 µs of CPU from one minute to the next. So we give each run's steal time or cost where it matters, and count events where we can.

## Where the time goes

A profile shows no waits, and a histogram for each phase cannot say why the slowest requests were slow. So a node now sorts what it times by its whole length, and sums the phases for each length (`base/phases`).
It times one request in 61, every turn and every sync. `tappet bench backend --phases` prints the tables for any cluster, and the means are metrics.

These are from before the changes below: five nodes of four cores at 420,000 a second for 20 s, with no steal time. The generator saw a write p50 of 4.6 ms and a p99 of 12.9.

| µs | The way in | Waiting for the engine | Running | Waiting for a majority | Applying | The way back |
|---|--:|--:|--:|--:|--:|--:|
| A typical write | 336 | 255 | 471 | 1,660 | 394 | 301 |
| The slowest 1% | 2,939 | 1,072 | 2,052 | 4,294 | 1,518 | 1,776 |
| A typical read | 298 | 249 | 438 | 842 | 338 | 371 |
| The slowest 1% | 3,051 | 1,263 | 2,286 | 2,743 | 1,706 | 2,185 |

A typical sync took 580 µs, after 87 behind the one before. The slowest 1% took 2,757, after 2,375.
The engine's thread spent 62% of its time computing, 13% on its peers' sockets, 5% submitting the log, 1% waiting for other threads, and 18% resting.

**The limit.** A write needs one round trip and one sync, which is about 0.5 ms here, and the typical one took 3.4 ms inside its node. A request needs 11 to 13 µs of CPU, and took 28.

## Why the slowest were slowest

A throwaway build logged every long turn, sleep and sync, every collection and every handover. `perf record -e sched:sched_switch -e sched:sched_waking` showed who waited for whom.

| Cause | How much | What we did |
|---|---|---|
| The disk that all five nodes share paused for 4 to 7 ms | 573 syncs of over 4 ms in 22 s, mostly at all nodes together | Nothing. We blamed snapshots, of which there were 774. But with far fewer, the slowest 1% of syncs took as long. |
| A loop woke behind the thread that applied followers' entries | Most of a node's 11 waits of over 2 ms in a second | That thread is gone. |
| A loop woke behind another loop, beside idle cores | 40 to 75 waits of over 1 ms in a second, on a busy host | Seats. |
| A new rush filled a node | 0.4 s until it gave a group away, in an overloaded cell | It now sees its queue. |
| The collector | 10 to 30 ms on two cores or more, every 10 s | Half of the garbage was small states' pages, which are now reused. The rest remains. |
| A node with a backlog ran on one thread | Half of its capacity, for good | [B2120](bugs/2120-helpers-left-a-backlog-to-the-loop.md). |

The status did not show among the long turns. A few slow syncs were those that are left to a worker, as when the log grows.

## What each change gained

### Helpers apply followers' entries (`e7c17767`)

A node of four cores had five busy threads. The one that applied came in bursts of 2 to 4 ms, since every group's run of entries ends at the same heartbeat.
Now the helpers apply between their tasks, in jobs of 3 kB. Each group has its own backlog, so a handover waits for that alone, and whoever waits does the work.

On three nodes of four cores, near their capacity, two pairs of runs showed no gain in the p99 that we could tell from noise. The client loops were full.
It matters on one node of eight cores, where the same commit fixed B2120. Offered 160,000 and 220,000 on a slow host, that node had answered 86,000 and 91,000. With this change and the next three it answered all, and 201,000.

### Seats (`c1104991`)

We suppose that the kernel takes a halted virtual core for one that the host has taken, and so wakes a thread on its waker's core. The trace shows only that this happens while other cores are idle.
These are one node's waits of over 1 ms in 3 s, for its loops and its helper. Three nodes had 200,000 to 220,000 requests a second.

| | Waits | Their ms in all | Write p99, ms |
|---|---|---|---|
| As it was | 192, 119 | 431, 213 | 15.3, 10.4 |
| Loops not tied to their threads | 142, 78 | 281, 128 | 14.7, 8.1 |
| **Each on a core of its own** | **13, 15** | **29, 30** | 12.3, 8.1 |
| As it was, with 3 to 8% steal time | 225, 232 | 481, 554 | |
| Time slices of 0.3 ms for all threads, with 5 to 10% | 213, 175 | 433, 372 | |
| The same for the loops alone, with 12% | 139 | 289 | |

A thread that is fixed to a core cannot flee from another program. So a loop takes its seat only while it is busy, and leaves it for 5 s if it has waited for its cores a sixth of the time.
A seat is a share of whatever cores the process may use, so a container on a large host still has many to choose from.

**A wrong guess.** Our first trial of pinning showed no gain, and we dropped it at first. The host was quiet then, and we had looked only at the p99 of one run.

### A full node gives groups away sooner (`74cc2e5a`)

A node counts the requests that it has served. A full one serves 1.3 times its share however much it is offered, and the limit is 1.2, so the evidence came slowly.
Its costs now count for more while its requests queue. And only one node of a cell gives at a time ([B2121](bugs/2121-several-nodes-filled-one.md)).

This is the share of requests that met a queue of over 10 ms in the unit tests' model. The cell has 500,000 requests a second, and a sixth of those go to another group every 10 s.

| A node is full at | 120,000 | 130,000 | 145,000 | 160,000 |
|---|--:|--:|--:|--:|
| Before | 24% | 1.65% | 0.39% | 0.07% |
| After | 0.85% | 0.27% | 0.11% | 0.02% |

In one real run at 340,000 a second, the four seconds with a shift had write p99s of 9.8, 10.6, 10.8 and 32 ms, and most others 8 to 17. We did not time it against the old rule.
A node whose network is full, and whose CPU is not, still gives nothing away. We had no such network to try a rule on.

### A turn for the peers' frames (`0f53e75e`)

Answers, acknowledgements and the log's next frame all waited while the turn's new requests ran. A node that keeps up now takes two turns in a row.
In two pairs of runs on three nodes, a read's median fell from 4.19 and 4.16 ms to 3.89 and 3.69. A write's was 5.09 and 5.05 before, and 5.44 and 4.74 after, on a noisy disk.
On five overloaded EPYC nodes, a typical write waited 3,108, 2,640 and 2,851 µs for its majority before, and 2,460, 2,466 and 2,635 after. It costs 1 to 3% of CPU, for more frames.
We first handed over only the answers early, with no frames. That gained about 0.2 ms, and we did not commit it.

### Leaders apply side by side (`3a0a2b4d`)

Most commits come with a sync or a frame, and not with a request, so the loop applied them by itself. These two pairs are of one node of eight cores at 190,000 a second.

| | Flushing, µs a turn | Write p50, ms | Write p99 | µs of CPU a request |
|---|---|---|---|---|
| Before | 225, 248 | 7.1, 8.1 | 24, 41 | 26.8, 27.1 |
| After | 104, 99 | 5.6, 5.2 | 19, 17 | 27.9, 27.2 |

### Cheaper applying (`7e9c0fd0`)

A run of edits packed its collection after each one, and small ones were moved to a new buffer. Lookups now also prefetch the rest of a record, and the top of a large collection.
With the reuse of pages, `BenchmarkBookings` applies an entry in 5,501 and 5,375 ns, where it took 6,148 and 6,330. Its reads did not change.
That commit also left a mark at a small leaf's last edit. The benchmark's fields were then in order, but a hash's are not, and `b2c867df` removes the mark.

What is left of applying is flat. A third of it is rewriting records in their pages, and most of that is copying a page that has run out of room. More room would cost every user memory, so we left it.

## What stands in the way

**The target of 500,000 is not met, and we had no quiet minute in which to find the new capacity.** The fullest measurement came from an otherwise idle EPYC machine, with all of the above but `3a0a2b4d`.
Five nodes of four cores were offered 440,000 a second for 21 s, three times. They answered 405,000 to 424,000, at 35 to 38 µs of CPU a request, which is three times the floor. These are the three runs' typical writes.

| µs | The way in | Waiting for the engine | Running | Waiting for a majority | Applying | The way back |
|---|--:|--:|--:|--:|--:|--:|
| Typical | 5,927 to 10,111 | 476 to 579 | 1,044 to 1,307 | 2,460 to 2,635 | 600 to 796 | 2,357 to 2,833 |
| The slowest 1% | 38,964 to 45,757 | 1,360 to 1,645 | 2,005 to 2,533 | 3,979 to 4,674 | 908 to 1,186 | 6,653 to 7,981 |

- **The two client loops are full.** The queue is before them, and the engine's thread rested for a fifth to a quarter of a typical turn. They are 56% of a node's CPU, and over half of theirs is the kernel's TCP. [A third loop lost narrowly](crowds-and-readers.md).
- **The busiest node has 24% of the requests,** since one group has a fifth. So 500,000 needs 120,000 from one node, which is 85% of what two loops can do on a quiet Xeon, and more than they can on that EPYC.
- **The slowest 1% of syncs take about 4 ms** on a disk that five nodes share. We have not found why.
- **One node of eight cores** answered 190,000 a second at a write p99 of 17 and 19 ms, on a host where a request cost 27 µs. So 250,000 within 10 ms is not shown.

The pipelined load was tried only on three nodes of four cores, in runs of 4 s, after the first three changes. At 1.5M a second the write p99 was 13.8 and 14.2 ms, against 14.9 before them and 262 for release 1.1.0.
But the p99.9 was 47 and 48 ms, against 20 before them. We did not trace that. A later pair, on a much slower host, had a p99 of 44 ms without the turn for peers' frames and 176 with it, and at 1.1M it had 28 and 11.
