# Sharing without throttling

## The problem

[Rounds, a window and a pacer](exhaustion.md#time-is-shared-by-estimate) shared a node by estimates of work, with 12 constants. The pacer gave heavy work a quarter of
the clock even on an idle node: against `fde404a`, `SET` of 4 KiB ran at 0.24 of its speed, of 16 KiB at 0.12, and pipelined `GET` of 64 KiB at 0.07. Its wait was in no metric.

## Three rules

1. **Whoever has had least goes next** (start-time fair queueing). A connection is charged the time that it really takes, and 2 ns for each byte that it gives the store or gets back.
   Our two old objections to measuring have short answers. A new connection starts one go behind whoever is being served, so reconnecting does not put it ahead of a light user.
   And a go is charged at most 400 µs of time, so being preempted costs little.
2. **Clients get a bounded part of each turn**, and the next turn follows at once if they have more. A fixed part starves them when turns are long: at 1M a second, parts of 250, 500 and
   1,500 µs served 764,000, 904,000 and 925,000. So it is 1.5 ms, and shrinks as a tick nears.
3. **A window of 4 MiB** bounds what is unanswered, since links and logs serve in order of arrival. When it is full, only those within an even part of half of it go on.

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
- **Overload is met by not reading.** The node's inbox, which [refused by count](overload.md), went with the hand-off that it guarded; the Go client still refuses at 500 ms.
  Refusing whatever has waited 25 ms for the loop was rejected unbuilt. The node cannot tell an open-loop surge from `redis-cli --pipe`, since both just keep the socket full; and
  40,000 clients that each wait for their answer would exceed it at any capacity under 1.6M a second. It needs a client that says that it prefers a refusal, reading ahead so
  that waits are known, and a higher threshold to begin refusing than to go on.
