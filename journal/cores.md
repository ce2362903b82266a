# More than one core for a node

This replaces the single loop of [loop.md](loop.md).

## The problem

One loop served the clients, the peers and every group, however many cores the machine had. Five nodes of five cores held about 450,000 requests a second
at a write p99 of 10 ms, on 60 groups. The aim was 2.5M. With a Zipf skew the busiest node gets 26% of the load, so it has 1.5 µs for each request.

## The method

Five nodes ran on five pinned cores each, and an open-loop generator on six more, on virtual machines of 32 cores (EPYC Zen 3) with one shared disk.
The load is 2M seats, 70% reads, with no tokens unless stated. The generator was the prototype of `tappet bench --driver lean`. Two builds took turns, three times each,
in steps of about 3 s. A figure is the **write p99 in ms** of one step. Steal time was under 4%, or the figure has a star. Machines differ by more than many changes do,
so compare only the rows of one table. Throwaway builds also timed each phase of each turn at the busiest node.

## Load is not slowness

`leading` added up the lateness of eight ticks. A loop whose turns take 4 ms is late by 2 ms each time, and so passed for a node that is short of CPU.
The loop now reads its thread's CPU clock once a turn, and a tick counts as late only by what that does not explain. There is no new rule, and no limit has moved.
A process that we stopped for 20 ms in every 30 still gave way, and its peers did not. We did not try to raise the 15 ms, which would have spared slow nodes too.

The controller still moves a leader now and then to even out the load. That took the busiest node's share from 26% to 22%.

## A thread for the clients

| 10 groups | 700,000 | 1.1M | 1.5M | µs of CPU an operation at 150,000 |
|---|---|---|---|---|
| One loop | 17, 6.3, 5.4 | 32, 83, 14 | 762, 590, 279 | 36.2, 35.1, 32.5 |
| Clients on their own thread, with prefetching | 6.0, 6.7, 6.8 | 24, 12, 13 | 25, 25, 29 | 35.2, 34.9, 34.7 |

We had planned several such threads, started by load. But the accounts, the fair queue and the script cache would have had to be split or locked.
One thread keeps them as they were, and it costs nothing at the peak, since it does the writes for which a courier was woken in each turn.
At 2.5M it is 66 to 77% busy, much of that in system calls that get fewer as it gets busier. It is the next limit.

Couriers remain for a turn that writes to over 16 connections. Giving them all writes but the first, with slower turns, gained nothing: at 2.5M the p99 was 18, 24 and 111\*, against 20, 8.4 and 11.

**Each of the two threads took well over half of what one had.** We put that down to the dozen cache lines that follow a request from core to core.
So we built *parcels* (commit `5564a4c9`): the gist of each simple request crossed in a packed buffer, and the engine ran a stand-in of its own.

| 1.4M | | The engine's time to take and run requests | The clients' loop |
|---|---|---|---|
| Pointers | 158, 148, 16, 23, 12, 12 | 53 to 62% | 65 to 80% |
| Parcels | 471, 746, 328, 51, 42, 35 | 54 to 70% | 56 to 62% |

The guess was half right. The clients' loop gained, but the engine's was the fuller, and stand-ins cost it what they saved. We went back to pointers.

## Smaller things

| Change | What it gained by itself |
|---|---|
| Measuring and checkpoints wait for a turn in which nothing is being applied aside | The longest flush at 1.5M fell from 3 to 19 ms to under 2 to 10. The p99 showed no gain, as the loop was then full |
| The halves of a stream in separate cache lines; a list of spare calls; a commit no longer walks all unconfirmed reads | Nothing that we could tell from noise at 1.4M |
| A table of streams that shrinks, in place of Go's map; prefetching for replies | The map took 15% of a full clients' loop. With both, that loop fell from 70 to 80% busy to 57 to 63% at 2.0M, on another machine |
| Each request of a group's queues points eight ahead, to be prefetched (commit `ffadc12b`) | Nothing. On one train, flushing took 24% of the loop against 24 to 27. Not kept |
| Half as much work may wait in the exchange | Nothing to go on, as steal time reached 57%. Not kept |
| Fewer calls of the Raft library for each entry | Not built. The library is about a quarter of `BenchmarkCell`, on 60 groups, but under a tenth of a full loop on 10 |

The keys were 43% of the engine's loop, and [their new table](state-layout.md) took 1.4M from 17 and more to 7 to 10 ms. All that follows includes it.

## The heap

The room for garbage is a quarter of the live heap, or three seconds of recent allocation if that is more. It is for the memory of large nodes, and we did not time it by itself. The quarter has since become [an eighth](hashed-pages.md#resident-memory).
A busy node still allocates about 140 MB a second, among it the log in memory and the Raft library's messages, and so collects every three seconds.

| 10 groups | 1.4M | 2.0M |
|---|---|---|
| Ordinary pages | 8.0, 6.7, 9.9 | 324, 70, 279\*, 44, 84\*, 598\* |
| Huge pages | 9.0, 7.4, 10.5 | 135, 36, 35, 9.5, 23, 37\* |

[tail.md](tail.md) had found no gain in huge pages, at a load where lookups hardly count. It was right that making them stalls a node: on a fresh virtual machine,
a loop stood for up to 18 ms at a time while the heap grew. So a goroutine now has the kernel supply them ahead, which takes about 40 MB more.
The one fresh machine that we then tried had over 20% steal time, so the gain in p99 is not proved.

## Groups side by side

A full turn spends about three quarters of its time in the groups that the node leads. From 256 requests on, each group's part is a task, which the loop and up to two helpers take in turn.

| 20 groups | 1.6M | 2.0M | 2.4M | µs of CPU an operation at 2.0M |
|---|---|---|---|---|
| One thread | 55, 7.2, 6.8 | 25, 7.7, 18, 22, 7.6, 14 | 43, 60, 33 | 4.8 to 5.2 |
| Side by side | 7.4, 7.5, 7.5 | 8.3, 13, 9.0, 9.5, 15, 130 | 28, 14, 664 | 5.4 to 5.9 |

In the two worst steps it was the clients' loop that was full, which led to the table of streams. The gain is bounded by the hottest group.

The first version gave each task the whole of a turn's time for costly requests, so twenty groups could each run one of 100 ms in a turn. A model's review found that.
Tasks now report to the one pacer. The first version also ran on one thread for 10 s after any slow request, and shared out a rush on one group, which only cost time.

**Engines that share nothing** were the other design. Their prototype held 3.1M, but bypassed the Raft library, took three times the disk's operations, and held
only 285,000 on one train. We did not build them again.

## How many groups

`init` makes four for each node. With fewer, a failed node's groups cannot be spread over its four peers. Ten groups were not timed beside twenty on one machine.

## Where that leaves it

These are from the quietest machine on which each load ran. [performance.md](../docs/performance.md) has longer runs.

| Load | Write p99, ms | µs of CPU an operation | What bounds it |
|---|---|---|---|
| 2.0M, on 20 groups | 54, 49 (a fresh machine), 8.7, 8.1, 8.3, 9.0 | 5.1 to 5.5 | |
| 2.5M | 20, 8.4, 11 | 4.4 to 4.9 | The engine's loop is 93% busy, most of that in or waiting for the groups' tasks |
| 1.5M with tokens | 14, 13 | 7.2 | The same |
| 1.5M on 60 groups | 14, 15 | 7.2 | The same, and peers' messages take 19% of the loop where they take 10 on 20 groups |
| 600,000 on one train | 19, 8.4, 9.0, 26, 7.7, 20 | 5.5 to 5.8 | One group has one thread, which is 85 to 92% busy |
| 600,000 on one key | 9.3, 28, 9.7, 35, 10.5, 9.2 | 5.4 to 5.9 | The same, at 79 to 86% |

| The peak of 150,000, on 60 groups | Write p99, ms | µs of CPU an operation |
|---|---|---|
| Before all this | 8.4, 6.3\*, 3.8 | 37.1, 35.5, 34.7 |
| After | 4.0, 4.0, 3.7 | 38.4, 38.5, 34.7 |
| Before, with 18,000 connections | 19\*, 6.0, 6.8 | 49.5, 46.8, 47.6 |
| After | 4.9, 137\*, 4.9 | 45.7, 49.8, 47.7 |

At 2.0M the p99.9 is about 20 ms, even in steps in which the busiest node has no long turn. We did not find the cause. Collections and the shared disk are the suspects.
