# Sharing without throttling

## The problem

[Rounds, a window and a pacer](exhaustion.md#time-is-shared-by-estimate) shared a node by estimates of work, with 12 constants. The pacer gave heavy work a quarter of
the clock even on an idle node: against `fde404a`, `SET` of 4 KiB ran at 0.24 of its speed, of 16 KiB at 0.12, and pipelined `GET` of 64 KiB at 0.07. Its wait was in no metric.

## Three rules

1. **Whoever has had least goes next** (start-time fair queueing). A connection is charged the time that it really takes, and 2 ns for each byte that it gives the store or gets back.
   Our two old objections to measuring have short answers. A new connection starts level with whoever is being served, and raises that level by its part of a go, so reconnecting starves nobody. (Starting it a whole go behind cost it 4 s among 40,000 light users.)
   And a go is charged at most 400 µs of time, so being preempted costs little.
2. **Clients get a bounded part of each turn**, and the next turn follows at once if they have more. A fixed part starves them when turns are long: at 1M a second, parts of 250, 500 and
   1,500 µs served 764,000, 904,000 and 925,000. So it is 1.5 ms, and shrinks as a tick nears.
3. **A window of 2 MiB** bounds what is unanswered, since links and logs serve in order of arrival. When it is full, whoever has an even part of it waits for its own answers.

## A connection waits for its own calls

The first window made connections wait for room that others held. That took three special cases, and still a stalled group held up the rest, and 16,384 small calls starved a larger one.
Now anyone may take from a `pool` until it is full, and after that whoever holds less than an even part. One who holds nothing always goes on, unless its command is large.
The same two lines bound the memory of calls, which had four limits of its own.

That alone would let 64 connections have 1 MiB each in flight. So commands that are by themselves more than an even part take turns, in a window that counts only them.

Rejected unbuilt:

- **A window for each group, holding no more than is free.** A bystander in the group under attack would wait its turn among the attackers, and equal commands tie: a round of 64 MiB.
- **A fixed allowance for each connection.** What suits one multiplexed bystander is too much for a thousand attackers.
- **Holding no more than is free, for each connection.** Sixteen connections in a row can leave nothing.

A call counts as 128 bytes and not 256, so that half the bytes still hold as many small calls as a slow network needs. Beside 64 writers of 1 MiB, a bystander in another group had
a p99 of 39 and 31 ms, against 65 and 54 with the first window. Bulk loads of 64 bytes to 1 MiB ran at 0.92 to 1.09 of their former speed. These are single runs on a shared machine.
In the attacked group itself (`BenchmarkBystander`) both windows gave 60 to 130 ms there, and noise hid any difference. Beside 500 writers of 16 KB both gave 100 to 140 ms, with a p90 of 12 to 16.

The tables below are of the first window.

## Innocent loads

Five nodes in network namespaces with their data in memory, and a purpose-built client; one run of 2 or 3 s each, alternately, on a quiet machine of 32 cores.

| | `fde404a` | Now |
|---|---|---|
| `SET` of 4 KiB, 50 connections, a second | 13,500 | 16,800 |
| `SET` of 16 KiB | 8,100 | 7,000 |
| `GET` of 64 KiB, 32 deep | 21,300, in 340 MiB | 32,000, in 90 MiB; 0.8% got `TRYAGAIN`, as 100 MiB of replies is over the limit |
| One connection for everything, with a write of 1 MiB every 10 ms: p50 and p99 | 3.0 and 27 ms | 1.8 and 47 ms |

## Hostile loads

`go test ./internal/lab/e2e -run '^$' -bench 'Bystander/^(small-writes|large-writes|large-reads)$' -benchtime 1x`, once, on 32 cores with a load of 50 from other work.
No quiet machine was to be had. The aim is 50 ms, and no run had an election.

| A bystander's p99, ms | 1 connection | 64 |
|---|---|---|
| large reads | 11 | 17 |
| large writes | 35 | **68** |
| small writes | 17 | 46 |

## What is left

- **Shares go by connection.** Beside 500 greedy ones, a bystander that needs over a five-hundredth of the loop falls behind: one that read 500 coaches a second
  waited 2 s at the median on a swamped machine, where the pacer had kept that at 5 ms (and its p90 at 1.8 s). Sharing by user first would mend it where there are users.
- **A node that is busy can take itself for short of CPU,** and give groups away. With a load of 100 on the machine, three other attacks caused 2 to 10 elections each that way. A write of 7 MiB is one long turn whatever the parts are.
- **A node meets overload by not reading.** Only [the client can refuse it](overload.md#the-client-sees-a-backlog-grow).

## On a quiet machine

An independent review's scripts, which are not in this repository, ran five nodes in network namespaces with their data in memory, at `7c7c704`. Old and new ran in turn, for 5 s each.

| Innocent load, answers a second | `fde404a` | Now | Ratio |
|---|---|---|---|
| `SET` of 64 B, one connection 30,000 deep | 780,000, 744,000, 726,000 | 576,000, 546,000, 528,000 | **0.73** |
| 4 KiB, 50 connections | 18,800, 18,300, 18,800 | 21,200, 19,900, 20,800 | 1.11 |
| 16 KiB, 50 connections | 10,100, 9,900, 10,200 | 9,200, 9,100, 9,000 | **0.91** |
| 1 MiB, 8 connections | 129, 125, 135, with 8 elections each | 154, 149, 156, with none | 1.18 |
| `GET` of 64 KiB, 50 connections 32 deep | 27,900, 28,600, 28,300 | 30,000, 40,100, 26,300, and **0.1 to 0.2% refused** | 0.93 to 1.40 |
| One connection a node, 1% of writes 1 MiB | gave no result | p99 56, 34, 28 ms | |

| Hostile load, one run | A bystander's p99 | Elections |
|---|---|---|
| 64 writers of 1 MiB | 32 ms | 0 |
| 500 writers of 16 KB | 46 ms | 0 |
| 500 readers of wide replies, beside a bystander who reads coaches | **a median of 3.2 s, and 18% refused** | 0 |

The first row is the price of one loop: the old design parsed on a second thread. The last is a miss: shares go by connection.
