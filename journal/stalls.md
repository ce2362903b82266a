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

The loan gained less than we had hoped, since a snapshot takes 40 ms, and writes reach many pages in that time. So the memory that those copies leave is now used for the next snapshot's.
The room for garbage is now twelve seconds of it, and not three. It is still at most 512 MiB. At 2.5M a node then collected every 8 s or so. With the copies' memory used again, that became 15 to 24 s at 2.4M.

| 2.5M | Write p99, ms | Slow requests during collections |
|---|---|---|
| `e235098a`, on the first machine | 20.9 | 2.19% |
| Chunks, the loan, the overlay and more room, on a second | 13.4 | 0.80% |
| And the steady leader, and the first four changes below, on a third, for 7 s | 9.7 | 0.44% |
| And the pace, and the copies' memory, at 2.4M on a fourth, four runs | 11.5 to 13.8 | 0.23 to 0.33% |

## Deleting files

On that fourth machine, the largest cause was now that all five nodes' syncs stalled together for 15 to 20 ms: 0.8 to 1.1% of requests. Each run deleted 10 to 12 files of the log, which shrinks as seats are released.
A run with tokens, whose log only grows, had 0.03%. The file system is mounted with `discard`. So a log that takes 8 MiB a second now deletes no file, while an eighth of the disk and 4 GiB are free. We did not trace a run after that, or time it alone.

## New memory

With tokens or a bulk load the heap grows, and both loops stood still for up to 100 ms with no CPU time. `MADV_POPULATE_WRITE` holds the lock on the address space for the 17 ms that 4 MiB take here,
and we infer that Go was waiting to map memory of its own under the heap's lock. Pages are now touched instead. Beside a deep import, another client's p99 was 63 ms, against 115 and 210 in turn with it.

We also had pages supplied further ahead, with no bound. An interval lasts until they are ready, so each asked for more than the last, and one node reached 4.3 GB. That is now bounded; the figures below are from before the bound.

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

- **The disk.** At 2.5M the device finished 99% of writes in 0.4 ms, and the slowest in 3.3. Most slow syncs were the log's writer waiting for a processor. The block trace, of 8 s, caught none of the stalls that come with deleting files.
- **Snapshots** take 40 ms each, twice a second, and showed in no stall but through the garbage that they cause.
- **A narrower window for large commands** does little for those who share a cluster with a bulk load. With a quarter and an eighth of it, their p99 was 132 and 151 ms, against 516 and 240, and their median stayed at 25.
  The nodes were waiting for new memory, which takes these machines 4 ms a megabyte, and collecting twice a second.

## The result

The first three rows are 60 s each, in turn on one machine. The rest are from another. A run is its write p99 in ms / steal time in %.

| | Runs |
|---|---|
| `e235098a` at 2.0M | 153.6/5.7, 12.6/0.1, 10.9/0.0 |
| `45779142` at 2.0M; at 2.5M | 8.5/0.2, 8.1/0.1, 7.9/0.1; 9.2/0.1, 9.1/0.0, 9.3/0.1 |
| Redis at 1.0M | 25.9/3.6, 7.5/0.1, 8.8/0.1 |
| 1.5M with tokens; on 60 groups | 186/23, 281/9.7, 9.2/0.1; 59/3.1, 37/7.2, 9.9/0.1 |
| 600,000 on one train; on one key | 38/1.3, 23/0.7, 5.6/0.1; 58/0.9, 15/1.8, 5.5/0.1 |
| 150,000, at 28.1, 27.7 and 26.0 µs | 6.2/2.0, 5.8/1.4, 4.3/0.1 |
| 1.9M with a node down | 19.3/0.1 |

After these runs we bounded the memory supplied ahead, divided the garbage by the time since the last look, and made spare files depend on free room. One run of that build (`2ac312f9`), for 30 s on a third machine, **missed**: 31.4/0.6 at 2.5M, with 5.1 µs and 1.0 GB a node, and the generator 7.7 ms late at p99. We do not know whether the machine or the build made the difference. Redis there had 5.1/0.2 at 150,000, with 29.8 µs, and 39.4/0.2 at 1.25M.

To tell those two apart, we ran both builds in turn on a fourth machine, at 2.5M for 60 s from a fresh cluster. **Neither was within 10 ms there.** They cannot be told apart, and the p99 follows the steal time.

| | Runs |
|---|---|
| `45779142` | 150.5/4.1, 19.7/4.0, 10.2/0.3 |
| `f570ffcf`, which has those three changes | 1556/18, 15.4/0.9, 10.8/0.6 |

The first table's runs at 2.5M followed those at 2.0M on the same cluster, so its log and heap had grown, and its leaders were balanced.

## What is left

- **A client with an old map can wait 250 ms.** While a `MOVED` bars a stream, `front` holds back the connection's replies until it has read all that was sent. At 100,000 commands a second on one connection,
  it may not get there until 8 MB have gathered. The trace showed that at the start of four runs in five. It probably also explains two runs at 2.0M with a p99 of 94 and 164 ms, which spanned a change of leader.
- A log that is still growing is written by a thread, and takes longer. Making its files beforehand would write each block twice, and was not built.
- A collection still makes about 25,000 requests slow at 2.5M.
