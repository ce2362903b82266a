# The engine under a backend's load

This follows [cores.md](cores.md), which tuned the engine for deep pipelines of plain commands. [The load of a backend](backend-load.md) has small turns, and a fifth of its requests are scripts.

## Scripts on the helpers

**The problem.** A model's prototype showed that once a node has several client loops, the engine's loop fills at about 100,000 requests a second, because no script ran on a helper.
It also found a trap. Under overload, requests went to the pacer's lanes, which one thread served, reads first. The node then answered 70,000 a second, and starved its writes.

| Choice | Why |
|---|---|
| A turn is shared out if its requests are likely to take 256 µs, and are for several groups | The old rule was 128 requests, which are 0.2 ms of `GET`s or 4 ms of scripts. A request counts 2 µs, so plain commands are treated as before. A script adds the quicker of its last two runs. The estimate looks at 32 requests at most. |
| All the tasks together still have the turn's 4 ms | The prototype gave such turns 32 ms, and failed two tests of pacing. A short turn costs nothing once the backlog is shared out too. |
| A script that has lately taken a whole turn, or has never run, stays off the helpers | So the rules for slow requests did not change. One that is slow by surprise ends the turn for every task, so a turn still lasts for at most one slow request and 4 ms. |
| The lanes' quick requests are gathered in the usual order, up to what should fit the turn, and then shared out | The task of the most deserving request begins first. Were tasks ordered by load, as otherwise, a small group would never run while costly commands in large ones filled each turn. |
| A turn takes in 2 ms of likely work, and the rest waits with the connections | That is about 200 requests if a fifth are scripts of 40 µs, and 4,000 plain ones. The other half of the turn goes to the backlog, which therefore shrinks. |

We first meant to divide the turn's measured time by its arrivals to get the intake. One pipeline of costly commands would then halve the intake at every turn, and shut others out. So it goes by the scripts' own times, each counted up to 100 µs.

We did not time this step by itself, since the client loops and the new Lua engine landed in the same quarter of an hour. The prototype had gone from 105,000 to 170,000 a second with it, when a script cost three times as much as now.
The simulator runs the tasks in an order that the seed decides.

## Applying

Applying took 17% of all CPU time, since five replicas do it. Each element that was put in a small hash copied that out of its page and back, and often rebuilt the page.
A run of edits to one collection now does that once. `BenchmarkApplyEdits` has entries of one to six edits, and took 1,592, 2,025 and 2,007 ns an entry before, and 1,470, 1,236 and 1,395 after.

## A stall that no profile showed

We logged every long turn, every slow sync, and every wait for the work aside. That found [B1920](bugs/1920-a-status-stalled-the-loop.md): the loop stood still for up to 10 ms when it described the node, which it does twenty times a second.

## A slower pace lost

We expected that longer turns would buy capacity, and that 10 ms left room for them. These runs of 6 s took turns on five nodes of four cores. A star marks steal time of over 4%.

| A busy loop's pace | Write p99 at 150,000 a second, ms | µs of CPU a request | Write p99 at 230,000 | µs of CPU a request |
|---|---|---|---|---|
| 400 µs, as it was | 6.8, 15\*, 6.4 | 61, 63, 59 | 15, 70\*, 17 | 50, 51, 48 |
| 900 µs | 10.8, 12\*, 9.6 | 52, 54, 48 | 124\*, 34, 25 | 48, 45, 44 |

A request waits for a turn five times: at its client loop, the leader, a follower, the leader and the client loop again. So 0.5 ms more of pace added 2.2 ms to the median.
And the CPU time that it saves is on nodes that have time to spare. A loop that is full never rests, so its turns have already grown.
By the two rates, a node spends 0.95 of a core whatever the load, and each further request costs the cluster 28 µs.

## Settings that made no difference

These runs of 5 s at 230,000 a second came before leaders were balanced by cost. Each setting had three, of which the first mostly had 10 to 26% steal time and a p99 of 120 to 660 ms. The generator sent 1% of its requests 4 to 8 ms late, which hides small gains.

| Setting | Write p99 of the other two runs, ms | µs of CPU a request |
|---|---|---|
| As it is | 13.6, 15.5 | 49.1, 48.6 |
| With the wait of B1920 put back | 22.3, 14.5 | 49.8, 48.1 |
| No helper | 19.1, 12.8 | 48.0, 46.7 |
| Turns shared out from 600 µs | 21.6, 16.1 | 48.6, 48.2 |
| A pace of 300 µs for the engine and 250 for clients | 23.7, 15.9 | 51.6, 52.2 |
| Applying and saving under `SCHED_BATCH` with slices of 20 ms, so that loops preempt them | 20.2, 20.5 | 49.7, 50.1 |

So on four cores, neither the helper nor the fix of B1920 has a gain that we could show at this rate.

## Scripts over several groups

A model had reported a median of 70 ms for a small script over several groups. We did not have its load. With keys that nobody else wanted, scripts over two, three and five groups took 2.9 to 3.7 ms, against 1.9 in one.
Sixteen connections on the same three keys gave the 70 ms. **That is a queue:** a loan lasts for two commits, about 4.4 ms, and each request waits for the fifteen before it.

We also found that a request which a lender had declined rested until the next tick, 20 ms away at most. A home now starts its oldest such request again each millisecond. One at a time keeps the letters few, however many wait.
These runs of 2 s took turns, with five nodes on five cores of a busy machine.

| Three keys, in a random order | Median, ms | p90 | p99 |
|---|---|---|---|
| 4 connections that pause, before | 6.9, 7.3, 6.2 | 20, 23, 18 | 33, 41, 34 |
| After | 9.9, 6.6, 5.5 | 20, 14, 11 | 30, 22, 25 |
| 16 connections, before | 115, 72, 73 | 160, 174, 166 | 188, 221, 218 |
| After | 97, 77, 72 | 119, 89, 84 | 164, 98, 96 |

The slowest waits fell by up to half, and the median did not. Two earlier pairs of runs, on a busier disk, varied too much to show anything. To cure the median, a home would have to run all of its waiting requests under one loan. That changes the protocol, and we have not built it.

## One train

`tappet bench backend --nodes 1 --connections 2000 --trains 2 --skew 10 --scripts 1` sends nearly all its scripts to one train. We ran it once at each rate, for 4 s, with one node and the generator on five cores of a busy machine.
At 50,000 a second the p99 was 12.7 ms, and 77% of the scripts wrote. Offered 100,000, it answered 95,800 with a p99 of 371 ms, and 13% wrote.
So the target of 100,000 within 10 ms is not shown, and we have not timed other trains beside it. We did not build losing attempts that run side by side on one state.

## The last profile

This is µs of CPU for each request, at 60,000 a second on five nodes that shared five cores with the generator. Their turns were therefore longer than usual. The floor of 11 to 13 is that of an echo server with TLS.

| Part | µs |
|---|--:|
| Client loops: sockets, TLS, parsing and the fair queue | 16.6 |
| Their waits, the engine's, and Go's scheduler | 9.3 |
| Applying, on five replicas | 6.6 |
| Peers' sockets and TLS | 5.2 |
| Scripts and their commands | 5.1 |
| Raft's messages, ticks, and ending turns | 4.7 |
| The log | 3.1 |
| Reads, and taking requests in | 2.6 |
| Snapshots, first touches of memory, and the rest | 3.3 |
| **All** | **56.5** |

Allocation is 1.4 of those, and no caller has more than a sixth of it. A fifth of the peers' part is the bare TCP acknowledgement that each read sends.

## Losing a node

Each of these three pairs of runs had 140,000 requests a second for 9 s, on five nodes of four cores with leaders balanced by cost. Every history was valid. We changed nothing for them.

| The busiest node is | p99 of writes, ms | p99.9 of reads | The slowest read | Failed |
|---|---|---|---|---|
| Killed | 23, 52, 49 | 113, 188, 209 | 918, 647, 643 | 408, 375, 382 |
| Paused | 1,884, 1,942, 1,884 | no answer | no answer | 7,423, 8,296, 6,054 |

The targets are that the backlog drains in 0.25 s and in 1 s. The first holds for all but a thousandth of the reads. The second was missed. The generator says that its connections to the paused node were all busy,
and the p99 is near its timeout of 2 s. So we suppose that it waits that long before it looks for the new leaders, and [a later trace](losing-a-node.md) showed that.
