# Measuring capacity

The aim was 2.5M requests a second on five nodes of five cores, which leaves a 32-core machine six cores for the generator.
Ours could not do that: asked for 1M a second with half the machine, it sent 1% of its requests 50 ms late. A throwaway generator
reached 3M, but recorded nothing, so none of its fast runs was checked. Today's figures are in [docs/performance.md](../docs/performance.md).

## One generator, made cheap

| Option | Why, or why not |
|---|---|
| Keep the throwaway one beside ours | Two schedules, histograms and mixes would drift apart, and the fast one would stay unchecked. |
| Six processes, each with a part of the seats | Each draws the whole schedule, and one key cannot be shared out. Not built. |
| Make the Go client and `booking.Desk` free of allocation | A desk returns a `Hold`, and a read returns a string, as they should. Nor does that client talk to Redis. Not built. |
| **A sample, a crowd and a lean driver** | Chosen. The schedule, the report, the audit and the checker are the same at every rate. |

Seats in the **sample** are booked at a desk, as all used to be, and every operation on them is recorded. The sample always has the coaches of the 1st, 10th, 100th and 1,000th
most popular seats, so 1% of the coaches take about 9% of the requests. The other seats are left to a **crowd**, whose values depend only on the seat.
It decides by what it has sent, not by what it has heard, so 70% of its writes change something, against 56% at a desk. That is harder on a store.
The **lean driver** has no goroutines: each pacer writes and reads its own sockets between naps.

Five pacers, asked for 3M a second by `BenchmarkTheGeneratorAtThreeMillion`. These are single runs on a busy machine, and the CPU includes the listeners that answer.

| | CPU a request, µs | 99% sent within |
|---|---|---|
| The crowd and the lean driver | 2.34 | 3,080 ms: it fell behind |
| And fetching rows, keys and calls ahead, with a pacer's idle customers kept on its own stack | 1.92 | 2.7 ms |

We had expected system calls to be the limit. They were 12% of the first profile, and cache misses were about half of it. The parts of the second row were not measured apart.
The same benchmark through the Go client showed no single place worth changing, so the client was left as it was.

`--against-nothing` had not worked since the client began to ask nodes for their cluster, because no test ran it. One does now.

## The baseline

`cd4e996` with 60 groups, and Redis 8.8, in turn, three times each, by `compare capacity --cores-per-node 5 --duration 3s`. A run is written as its write p99 in ms / steal time in %.

| Thousands a second | `cd4e996` | CPU, µs | Redis | CPU, µs |
|---|---|---|---|---|
| 150 | 7.4/0, 15/33, 5.7/6 | 34 to 36 | 44/75, 4.4/0, 6.5/23 | 20 to 28 |
| 300 | 13/0, 44/29, 6.2/2 | 19 to 20 | | |
| 450 | 13/0, 41/31, 5.2/0 | 13 to 14 | | |
| 600 | 15/0, 45/39, 14/5 | 9.7 to 11 | 725/68, 6.0/0, 7.2/1 | 8.3 to 9.8 |
| 1,000 | 27/0, 258/28, 23/1 | 6.3 to 6.7 | 2,179/58, 7.4/0, 175/21 | 7.3 to 8.8 |
| 1,250 | | | 4,686/61, 522/17, 770/30 | 6.9 to 9.6 |
| 1,400 | | | 4,981/66, 1,335/25, 118/2 | 6.3 to 8.9 |
| 1,600 | | | 1,761/27, 537/6, 979/18 | 6.1 to 7.6 |

The machine ran nothing else, but its host did. Where the host was quiet, the figures agree with the throwaway generator's: 450,000 at 14 µs, and 1M at 8.1 µs.
That one had also seen Redis hold 1,250,000 in two runs of three, so that is the figure to beat.

## The generator was still late

On six cores of the quiet machine, beside real nodes, 99% of requests were sent within these times, in ms:

| | At 2M | At 2.5M |
|---|---|---|
| Five pacers | 4.0, 2.4, 2.0 | 4.4, 5.0, 5.6 |
| With pages reused, customers made beforehand, and a collector that wakes every millisecond and not every 50 | 1.5, 1.2, 1.5 | 2.4, 4.6, 1.8 |
| That with four pacers, to leave two cores to the rest | 5.7, 9.4, 5.9 | 14, 7.1, 15 |

The three changes were not measured apart. A pacer is full at about 600,000 a second. `ef9e291c` also put the generator's heap in huge pages, but crashed on another fault before that was measured.

## Beside Redis

The first five rows are of `d682f1d5` and Redis in turn, and the rest of `79541d7c`. Each cell is thousands a second, and then each run's write p99 in ms / steal time in %.

| | Runs |
|---|---|
| Tappet | 150: 5.0/2, 4.2/0, 4.0/0. 1,000: 6.7/1, 11.7/1, 5.5/0. 1,500: 21.2/2, 10.6/0, 11.1/0. 1,750: 15.9/2, 12.8/1, 14.0/0 |
| | 2,000: 13.2/1, 15.6/3, 14.0/0. 2,500: 20.6/6, 22.8/5, 14.0/0. 3,000: 33.3/5, 154.6/5, 26.8/0 |
| Redis | 150: 4.6/3, 4.3/1, 4.4/2. 600: 9.4/7, 7.3/1, 7.2/3. 1,000: 31.4/13, 8.7/1, 8.6/3. 1,250: 284.7/10, 22.5/3, 10.0/2. 1,400: 548.9/6, 198.7/1, 166.9/1 |
| One train, under 1% steal | Tappet 400: 10.5, 9.6, 30. 600: 10.0, 35, 43. Redis 400: 24, 30, 36. 600: 700, 492, 578 |
| One key, under 1% steal | Tappet 400: 5.3, 9.5, 9.6. 600: 9.7, 6.8, 8.7. Redis 400: 7.4, 5.8, 5.8. 600: 971, 832, 770 |
| For 60 s; for 20 s | 2,000: 91/34, 39/25, 19/7. 1,500: 29/35, 13/11, 10.4/2 |
| Tokens | 1,000: 356/49, 37/40, 9.2/1. 1,500: 174/35, 42/34, 12/1 |
| 60 groups | 1,000: 56/45, 27/34, 10.0/0. 1,500: 152/48, 24/20, 20/0 |
| A node down | 1,000: 39/38, 5.4/0, 5.5/0. 1,500: 46/33, 11/0, 7.2/0 |
| Redis with `WAIT 2` | 100: 11/1, 363/46, 8.6/0. 300: 81/57, 22/3, 14/0 |
| In memory: Tappet | 2,000: 44/3, 11/0, 8.8/0. 2,500: 2,720/54, 23/0, 19/0 |
| In memory: Redis on 15 shards | 2,000: 103/30, 97/36, 5.4/1. 2,500: 614/26, 18/0, 8.3/0 |
| `5114a3c6`, while the generator was still late, under 2% steal | 2,000: 172, 42, 12. 2,500: 88, 96, 33. Tokens at 1,500: 127, 14, 15. One train at 600: 8.1, 9.6, 24. A node down at 1,500: 11, 10.0, 9.5 |

From 1M to 2.5M, the p99.9 stays at 20 to 45 ms in most runs while the median is 3 to 7. So the capacity at 10 ms is set by stalls, and not by CPU. They remain with the data in memory,
so the disk is not their only cause. We did not trace them; collection, snapshots and the making of huge pages are the suspects. The throwaway generator saw 8 to 9 ms at 2M in its better runs
([cores.md](cores.md)), and we have not explained all of that difference. No run of 60 s had a quiet host.

## The two known gaps

**Writes of 4 to 16 KiB** had run at 0.5 to 0.7 of `fde404a`'s rate. Half of a node's profile was copying, with 10 to 50 page faults for each write over the five nodes.
At `5114a3c6`, which has huge pages among other changes, the gap is gone. We did not time that change alone.

| `BenchmarkBulk`, answers a second | `fde404a` | `5114a3c6` |
|---|---|---|
| 4 KiB | 12,379, 13,744, 12,847 | 12,873, 14,675, 14,627 |
| 16 KiB | 8,015, 8,781, 8,199 | 8,053, 8,691, 7,886 |

**A bulk load** still raises another client's p99 about twentyfold, if it keeps eight commands of 1,000 keys in flight at each node (`BenchmarkImport`). With one, it does little harm.
From reading the code: `front` lets a connection have 2 MB unanswered, however long that takes, and all behind it is served in order of arrival. A window that follows the delay should mend that. It was not built.
