# Sharing without throttling

## The problem

[Rounds, a window and a pacer](exhaustion.md#time-is-shared-by-estimate) shared a node by estimates of work, with 12 constants. The pacer gave heavy work a quarter of
the clock even on an idle node: against `fde404a`, `SET` of 4 KiB ran at 0.24 of its speed, of 16 KiB at 0.12, and pipelined `GET` of 64 KiB at 0.07. Its wait was in no metric.

## Three rules

1. **Whoever has had least goes next** (start-time fair queueing), among clients and then among a client's connections. Each is charged the time that it really takes,
   2 ns for each byte that it gives the store or gets back, and 256 ns for each key, or more if its client's keys have lately held more. A go is charged at most 400 µs of time, so being preempted costs little.
2. **Clients get a bounded part of each turn**, and the next turn follows at once if they have more. A fixed part starves them when turns are long: at 1M a second, parts of 250, 500 and
   1,500 µs served 764,000, 904,000 and 925,000. So it is 1.5 ms, and shrinks as a tick nears.
3. **Whoever takes from a pool must leave some free, in proportion to what it holds.** That divides the memory of calls, that of replies, and two windows.
   The windows bound what is unanswered, since links and logs serve in order of arrival.

## A client is a user at an address

Shares first went by connection. Beside 500 readers of wide replies, a bystander that read coaches then waited 3.2 s at the median on a quiet machine, and 18% were refused:
it needed more than a five-hundredth of the loop. Nothing in a connection's conduct tells it from 500 that imitate it, so only a name can help.
Both parts are needed: a cluster may have no users, and a proxy has one address.

Rejected unbuilt: a class for connections that have a backlog. A bystander that once fell behind would never get out of it.

## Abandoned connections

A client sent a pipeline of wide reads on each of 5,000 connections a second, and reset them. We had guessed that accepting must be tied to serving. A profile showed other causes:

- A connection that was known to be reset still had its go, and then kept 64 KiB of input. It is now closed at once.
- Those buffers filled the budget, and 29% of the process's time went to searching all connections for the largest, which was the bystander. The search now looks only at the largest client, and stops after 64 candidates.
- Another 27% went to replies that nobody was charged for, since they were never written. So keys are charged as they are taken.
  At 512 ns each, a bystander's p99 was 56 to 75 ms, with elections in one run of three. At 2 µs, which is what copying a KiB costs, it was 21 to 29 with none; but a node then served a third fewer coaches.
  So a key costs what its client's have lately cost.

One that is closed politely looks like a client that waits for its replies, and must be served. So newcomers' first goes are spaced to get about as much as all open connections together,
and a client must leave as many connections free as it has, up to a sixteenth. (A reserve for clients that have few was used up by 32 addresses.) (Starting each a whole go behind cost an honest one 4 s among 40,000 light users. Starting it level let a pile of them starve the rest.)
Refusing the excess on the loop took a quarter of the process's time, so the door does it. We did not slow accepting: the kernel's queue is one for all addresses.

## One rule for pools

At first anyone could take from a pool until it was full, and after that up to an even part. But the parts of those who come one by one add up to several pools.
Calls needed a shrinking room to bound them, and replies a reserve, which 128 connections could use up.

The rule is now that of a switch's shared buffer (dynamic thresholds). A taker must leave free half of what its client holds. It must leave as much again for that client's
other connections, or 64 times its own holding if that is less. So this rule never overfills a pool, and nobody counts holders. The price is that even parts are reached only as calls end:
while one connection has a whole window stuck, another of the same client may have 126 calls, where it had 8,192. Another client may have 8,129.

A connection that holds nothing may always take one call, so it waits only for its own. That alone would let 64 connections have 1 MiB each in flight. So commands
that are too large for that take turns, in a window of their own. There a group stands for a connection, and so a stalled one leaves room for the rest.
Should the window fill all the same, and nothing in it be newer than 25 ms, each other group may try one call.

Small calls do not take turns, so 4,096 connections with 1 KiB each fill their window, and at first that left every other client one call a connection. Now each is sure of an even part of 512 KiB.
In an independent review's variant of `Bulk`, with syncs of 100 ms and 8,000 writers of 950 B, another client's pipeline of 500 reads took 459 to 758 ms at the median without that, and under 2 ms with it.

Rejected unbuilt:

- **A window for each group.** Writes of 1 MiB to a node's twelve groups would queue for 100 ms on a disk of 125 MiB a second.
- **To write a call off once it is old.** On a slow disk all are old, and each that is written off makes the rest older.
- **A fixed allowance for each connection.** What suits one multiplexed bystander is too much for a thousand attackers.
- **Holding no more than is free, for each connection.** Sixteen connections in a row can leave nothing.

This made the mechanism about 145 lines longer, for the level of clients and the count by group. It has 19 constants, where it had 16 and the shrinking room's two.

## Figures

```sh
bench() { TMPDIR=/dev/shm go test ./internal/lab/e2e/... -run '^$' -benchtime 1x -timeout 0 -bench "$@"; }
bench Bulk; bench Bulk -against /path/to/a/build/of/fde404a    # innocent loads: run them in turn
bench Crowds       # 500 connections, beside a bystander that reads 72 KiB 500 times a second
bench Bystander    # 1 and 64, beside one that writes to the attacked group
```

**These are from a swamped machine:** 14 cores of 32, seldom over 10% idle, with a load of 60 to 110 from other work. They show the seconds gone, but cannot show whether 50 ms is met.

| `Crowds`, from another address | Shares by connection (`589fa22`): p50, p99 and worst connecting, ms | By client, two runs | Elections |
|---|---|---|---|
| wide reads | 2,612; 4,294; 624 | 5, 5; 72, 191; 12, 32 | 0 |
| resets | 6,964; 8,691; 5,636 | 7, 7; 18, 19; 7, 7 | 1 before, 0 now |
| polite closes | 6,929; 8,602; 5,691 | 5, 9; 22, 116; 16, 37 | 0 |
| writes of 1 MiB | 5,731; 6,263; 105 | 10, 9; 373, 190; 26, 35 | 0 |
| small writes | 2,473; 4,105; 156 | 14, 10; 163, 84; 66, 28 | 0 |

The row of resets is of a calmer moment (9 to 15% idle), and the others had a key at no less than 512 ns. Where we traced it, the p99 was that of an attack's first half second. In one of a dozen earlier runs of polite closes, over 1% of the bystander's reads failed, and we do not know why.

| `Bulk`, answers a second: the median of three | `fde404a` | `589fa22` | By client |
|---|---|---|---|
| `SET` of 64 B, one connection 30,000 deep | 328,000 | 222,000 | 276,000 |
| 4 KiB, 50 connections | 8,700 | 6,200 | 6,700 |
| 16 KiB, 50 connections | 3,200 | 2,500 | 2,800 |
| 1 MiB, 8 connections | 58, with 8 to 10 elections | 47 | 45, with 8 elections in one run |
| `GET` of 64 KiB, 50 connections 32 deep | 14,500 | 20,400, with 1% refused | 21,800, likewise |

On a quiet machine (32 cores, almost no steal time), at `2a37676`, two runs each in turn:

| `Bulk`, answers a second | `fde404a` | Now |
|---|---|---|
| `SET` of 64 B, 30,000 deep | 625,000; 633,000 | 521,000; 524,000 |
| 4 KiB | 15,200; 16,200 | 16,900; 16,900 |
| 16 KiB | 9,300; 9,900 | 8,800; 8,300 |
| 1 MiB | 188; 189, with 3 and 4 elections | 166; 162, with none |
| `GET` of 64 KiB | 26,900; 23,200 | 36,500; 33,000, with 314 and 733 refused |

There, in one run of `bench Crowds//66`, none of the 20 attacks caused an election. The bystander's p99 was 9 to 39 ms beside 19 of them, and **59 ms** beside large retry records.

Earlier, an independent review's scripts had `7c7c704` at 0.73, 1.11, 0.91, 1.18 and 0.93 to 1.40 times `fde404a` for these five loads.
A bystander's p99 was 32 ms beside 64 writers of 1 MiB, and 46 beside 500 of 16 KB, with no election.

## What is left

- **One deep pipeline and values of 16 KiB are slower than at `fde404a`.** That is the price of one loop, and not of sharing: the old design parsed and sent on other threads.
  By `perf`, the pipeline's loop spends 26% in `front`, 27% deciding, 18% applying and 12% sending; so even a free `front` would only just catch up.
  With 16 KiB it spends 12% in `front`, 32% sending to four peers, and a quarter copying each value about ten times.
- **Within a client, shares go by connection,** and a client with many addresses has many shares.
- **A node that is busy can take itself for short of CPU,** and give groups away. Wide reads lengthen its turns and leave its peers idle; on the swamped machine they caused up to 12 elections, before keys were charged by their cost. A write of 7 MiB is one long turn whatever the parts are.
- **A node meets overload by not reading.** Only [the client can refuse it](overload.md#the-client-sees-a-backlog-grow).
