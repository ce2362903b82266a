# The stalls that set the capacity

## The problem

Five nodes of five cores answered 2.5M requests a second with a median of 5 ms, but over 1% of requests waited 20 to 45 ms. So the capacity at a p99 of 10 ms was far below what the CPUs allowed.
[capacity.md](capacity.md) had suspects and no trace. Today's figures are in [docs/performance.md](../docs/performance.md).

## The method

A throwaway build wrote one timeline for all processes: each turn of either loop that took over 2.5 ms, with its phases, CPU time, page faults and context switches; each slow sync;
each collection, snapshot and new log file; and each request that waited over 8 ms in its node. A script then put each run of slow requests down to what overlapped it.
It is in `.diag/` of commit `c8526c3a`. We also read one collection in `runtime/trace`, and recorded the block device with `perf`.

Runs are on virtual machines of 32 cores (Zen 3) with one shared disk, on 20 groups unless stated. Steal time was under 1.1%, or the run is left out.
**Each figure here is one run,** and each table is from one machine. Machines differ by more than most changes do.

## What it was

| `e235098a` | Write p99, ms | Slow requests: during their node's collection | at any other time |
|---|---|---|---|
| 2.0M for 25 s | 10.9 | **0.75%** | 0.52% |
| 2.0M for 15 s, with the data in memory | 12.0 | **1.04%** | 0.16% |
| 2.5M for 15 s | 20.9 | **2.19%** | 2.46% |

**It was mostly Go's collector.** A node collected every 3 to 4 s, and marking took 15 to 25 ms. The pauses themselves are under 1 ms. But idle workers take every processor that is free,
and they look only at the global queue. So the helpers, the log's writer and the followers' applier, which the loop starts on its own queue, waited for up to 7 ms.
The loop then did all the work alone, with six threads on five cores, and needed 30 to 80 ms to clear its backlog.

Marking is 26 to 45 ms of CPU for only 100,000 to 200,000 objects. Its profile is cache misses in `findObject`, with no one culprit. So we made collections rare.

## Less garbage

| A node at 2.0M allocated | MB a second | What we did | Left at 2.5M |
|---|---|---|---|
| The log in memory | 35 | Its chunks are used again, once trimmed and applied. The list of entries slides within its array (`fifo`) | under 3 |
| The Raft library's messages and copies | 30 | A [steady leader](steady.md) | 12; copies were then cut to an eighth |
| Pages that a snapshot had frozen | 22 | They stayed frozen long after it was written. A checkpoint now borrows them, and gives them back | 19 |
| The leader's overlay | 11 | `fifo`, and a busy group keeps its buffers from tick to tick | under 3 |
| Entries boxed for the library | 7 | The boxes are used again | 1 |

The loan gained less than we had hoped. A snapshot takes 40 ms, and in that time writes reach 60% of a group's pages. Giving pages back slot by slot needs an atomic flag, which the core does not allow.
The room for garbage is now twelve seconds of it, and not three. It is still at most 512 MiB. At 2.5M a node collects every 8 s or so, and at 2.0M every 17 s or less often.

| 2.5M | Write p99, ms | Slow requests during collections |
|---|---|---|
| `e235098a`, on the first machine | 20.9 | 2.19% |
| Chunks, the loan, the overlay and more room, on a second | 13.4 | 0.80% |
| All that this page keeps, but the pace and the touching of pages, on a third | 9.7 | 0.44% |

## Other changes

| Change | By itself | Kept |
|---|---|---|
| Half as much work may wait in the exchange | One saturated node (Zen 5) answered 1.29M a second, against 1.13 to 1.25M. A turn of 2,900 requests had taken up to 3 µs for each, as they no longer fit the cache | yes |
| Helpers wake while the loop hears its peers, and from 128 requests on | With one helper, the loop spent 51% of its time on tasks, against 58%. The p99 was too noisy to judge | yes |
| A call and its two buffers are one allocation | Not measured alone | yes |
| A quarter of the log's files may be spare, and not a sixteenth | Files deleted at 2.5M fell from 11 to 17 in 18 s to 0 to 4 in 16 s. One that has to grow again is written by a thread, with a commit of the file system's journal | yes |
| The clients' loop takes a turn every 350 µs, and not 200 | At the peak of 150,000, CPU an operation fell from 32.3 and 30.5 µs to 28.0 and 28.2, with the same p99 | yes, at 400 |
| That, and the engine's every 450 µs, and not 350 | 24.9 µs, and a median 0.2 ms longer | yes, at 400 |
| The loops yield every 6 ms, before Go preempts them | p99 18.8 ms against 13.4. They then change threads | no |
| That, with short scheduler slices | 15.5 | no |
| Each loop pinned to a core of its own | 14.5. Long turns of the clients' loop fell from 73 to 13, but those are not what sets the p99. Nodes that share a machine would collide | no |
| One helper, and not two | 11.5, with less CPU. But on other machines a backlog took up to a second to clear, and the p99 was 21 to 240 | no |
| Eight of Go's processors; five | 13.4; no better with one helper | no |

## Wrong guesses

- **The disk.** At 2.5M the device finished 99% of writes in 0.4 ms, and the slowest in 3.3. Most slow syncs were the log's writer waiting for a processor. A few times a minute all nodes' syncs do stall together for 7 to 20 ms. We did not catch one in the block trace.
- **Snapshots** take 40 ms each, twice a second, and showed in no stall but through the garbage that they cause.
- **A narrower window for large commands** does little for those who share a cluster with a bulk load. With a quarter and an eighth of it, their p99 was 132 and 151 ms, against 516 and 240, and their median stayed at 25.
  The nodes were waiting for new memory, which takes these machines 4 ms a megabyte, and collecting twice a second.
