# Numbered batches, and what limits a proxy

[A later page](a-faster-proxy.md) goes on from here.

**The problem.** One proxy of four cores should serve 150,000 requests a second of [the backend load](backend-load.md), at a write p99 of 10 ms. At 100,000 it had a p99 of 12 to 22 ms, and at 150,000 it fell behind.
A node's replies came in order, so a forwarder kept 24 connections to each leader for scripts, lest a slow one hold up the others. Nearly every script then cost a packet each way, and woke two goroutines. Every call also carried its source.
The same order made a read wait for another client's write, and was the cause of [B1413](bugs/1413-a-lent-key-holds-up-its-neighbours.md).

## The options

| Option | Verdict |
|---|---|
| Let scripts that have been quick share a connection | Not built. A slow disk or an overload makes every script look slow, so the proxy would send more packets just when it has no time for them. |
| Give each loop its own sockets to the leaders, and no goroutines | Not built. A turn has about nine requests for five leaders, so a packet would carry two. It would save the scheduling, which is now 2% of a full proxy's time, and need a second reader of replies. |
| **Number each batch, and let a node answer in any order** | Chosen. A client's requests all share one connection to each leader, and the connections for scripts are gone. |

A batch's number is its last argument, and comes back on a line before its reply. We first meant both sides to count commands. But a refusal can come before a batch is parsed, and a miscount would give one client another's reply.
A node's greeting says whether it takes numbers. One of release 1.1.0 does not, and answers in order, so during an upgrade a slow script can hold up other requests there until they take a lane.

Three things that the old connections did had to be kept.

- A leader holds slow scripts against the connection that brought them. For a forwarder's script it now goes by the label of the client's connection.
- A leader stops reading a connection while it compiles a script, or has too many of its calls. So scripts that carry a source, or come from a pipeline, take a second connection.
- A link is in trouble if its oldest request gets no answer. Replies that pass that request do not count, or they would hide a group that has stalled.

A script now travels as its SHA, and is sent again with its source after `NOSCRIPT`. That costs a script's first call at each leader a round trip. Transactions, and requests with a client's own token, still carry their sources.

## The figures

All are for `tappet bench backend --proxy`, with five nodes and 10,000 TLS connections. Every history was valid.

On a quiet AMD EPYC with `--cores-per-node 4 --rate 150000`, the two builds took turns. The new one also has the fair queue's rounds (B2140) and other work on the loops, so the gain is not this change's alone.

| | Answered a second | Servers' µs a request | Write p99 |
|---|---|---|---|
| `cba22a2e`, for 5 s | 64,000, 57,000, 59,000 | 117, 130, 126 | Over 2 s |
| `3ab031aa`, for 60 s | 150,000, 145,000, 141,000 | 49, 50, 52 | 1.3 s in the first, and over 2 s in the others |

**So the target is not met.** On that machine 150,000 is just what the proxy can answer, and it keeps a backlog.

These are single runs of 8 s on a Xeon that others were using. The proxy had four cores, the generator four, and the nodes shared ten.

| | Offered | Write p99 | Servers' µs a request |
|---|--:|--:|--:|
| `cba22a2e`, with three loops | 100,000 | 12.5 ms | 70 |
| Numbers and SHAs alone | 100,000 | 7.5 ms | 62 |
| The same | 150,000 | 29 ms, and it fell behind in another run | 47 |
| And four loops | 120,000 | 8.7 ms | 53 |
| The same | 150,000 | 11.3 ms | 45 |

While the host stole a fifth of the cores or more, the final build answered 78,000 and 80,000 a second, and `cba22a2e` 42,000. A proxy of this build also served nodes of release 1.1.0 through the kill of one, at 5,000 a second.

A link that is owed 16 replies or more also spaces its writes by up to 400 µs, and short replies are read without allocating. Every run that compared those fell behind, with them and without, because the host was busy. So their own gain is not shown.
In profiles, writing to the links went from 12% of the proxy's time to 4%, but the second was of a full proxy, whose packets are fuller anyway.

## Where the time goes

This is one profile of a full proxy on the Xeon, which spent 26 to 32 µs on a request.

| | Share |
|---|--:|
| Writing replies to clients, of which the kernel has nearly three quarters | 33% |
| Reading and taking their commands | 23% |
| The fair queue, polling, and the rest of the loops | 20% |
| The forwarder's streams, and routing | 11% |
| Reading from the leaders, and writing to them | 10% |
| Go's scheduler | 2% |

The forwarder's part is the last three rows, or 23%. It was 41% before, in a profile at 100,000 a second. An echo server with TLS costs 11 to 13 µs, so the limit for four cores is about 300,000 a second, and we are at half of that.
What stands in the way is the cost of a client's socket and of its cold memory, which a node has too. The servers spent 45 µs on a request while they kept up, and 52 to 61 once all 10,000 connections had one waiting. So a proxy that has fallen behind near its capacity is slow to catch up.
A proxy's clients also get a connection each to the leaders, up to 32, so the requests of many hosts share fewer packets than this load's do. That was not measured.

**Wrong guesses.** We first took the collapse under overload for a lock in the forwarder. It was the fair queue, which starved connections for seconds (B2140). Our first samples of the proxy's CPU were too low, since they overlapped the benchmark's setup.

## BullMQ

`go test ./internal/lab/e2e/queues -run XXX -bench BullMQ -benchtime 3x` adds and completes jobs in database 1. These are jobs a second, from one run each on the Xeon. Valkey 9.1 syncs every write, and has no replica.

| Processes, and jobs at a time in each | Valkey | Before, one node | Now, one node | Now, three nodes |
|---|--:|--:|--:|--:|
| 1 × 1 | 1,065 | 491 | 577 | 520 |
| 1 × 50 | 6,342 | 4,327 | 4,518 | 4,037 |
| 8 × 50 | 7,076 | 6,175 | 6,504 | 6,154 |

**This target is not met either.** With eight processes the leader's engine is one full thread: 60% is the scripts' commands, a third of which is walking collections that have uncommitted changes, and 18% is applying. The proxy uses under half a core.
With one process nothing is full. A connection has one batch on its way at a time, and each waits for a sync and for the threads of two processes to wake. More than one would need the leader to keep their order through resends, which is a change to the specification.

## Package dispatch

The connections, routes and timers have left the public package `client` for `internal/dispatch`, with their tests. `client` went from 4,489 lines to 1,020, and no longer exports what only the forwarder uses.
The two together have about 350 lines more, of which about 50 are the Go client's links for reads, and `forward` has 50 fewer. So the whole has grown, where we had wanted it smaller.

The tests of links and routes now send a small command of their own. Those that check what package `client` sends still use its commands. The three tests of the connections for scripts went with those.

## Two older questions

**Forwarded torture with journeys** had answered 28% of its requests, where release 1.1.0 answered 43%. We found no difference between the releases. Four builds ran at once on five cores, with
`--forwarded --journeys 0.4 --scripts 0.2 --watching 0.1 --rate 3000 --seats 20000 --groups 20 --duration 20s --faults pause`.

| Seed | 1.1.0 | `cba22a2e` | The same, with 1.7 s of patience at plain addresses | With numbered batches |
|---|--:|--:|--:|--:|
| 7 | 51% | 98% | 99% | 55% |
| 8 | 30% | 29% | 28% | 36% |
| 9 | 65% | 70% | 53% | 72% |
| 10 | 36% | 51% | 49% | 53% |

So the shorter patience is not the cause. With a tenth of journeys at 2,000 a second, the three real builds answered 95 to 100%. The load has two connections to each forwarder, on which journeys that share a slot take turns.
That probably puts the mix at the edge of what they carry, where one pause decides whether a run catches up.

**`TestPatienceDependsOnTheSettingsAndTheRequestAlone`** had failed once under `-race`. We do not have that run's output. With two copies on one core it hung in both, waiting for a request that never reached the leader.
A login's first request has to wait for the forwarder to meet the cluster, which we suppose took all of its patience. The test now makes a first request beforehand, and no longer hung.
On one core that it shared with other load, it still failed, with `NOTDONE` for a request that had not been sent in time, or `UNCERTAIN` for both. Those answers are true. The test compares limits of 0.8 and 1.7 s by the real clock, so it cannot pass where threads wait that long.
