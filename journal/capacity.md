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
