# Overload: slow one pipeline down, refuse a crowd

## The problem

Every queue was bounded, but the bounds were for memory, not for waits. With a step from 150,000 to 1.4M requests a
second (`tappet bench --surge-rate 1400000 --clients 1400000 --connections 18`) the nodes went on serving 930,000 a
second, but the slowest answers took 3.4 s, and leaders changed 24 times. A node would take 65,000 requests into one turn.

## Options

- **A small limit on unanswered requests.** Simple, but wrong twice. A bulk load down one pipeline would get `TRYAGAIN`
  where it wants to be slowed down, and so would the backlog after every election.
- **Refuse when a write has waited too long.** That cannot tell overload from distance or a slow disk.
- **Refuse when the loop's turns stay full.** A long turn is exactly what overload is. We built this one
  (since removed: see [sharing.md](sharing.md)). A burst is taken in whole. If no turn has been light for 200 ms, the node takes 2,048
  requests a turn and refuses the rest before they reach the loop.

So that a single client never meets this, a connection with 2,048 unanswered commands is simply not read.

## That was half of it

In five surges with that, leaders changed at most once, and memory stayed near 1.1 GB. But the refusals were not quick.
With each node pinned to one core (`--binary` naming a script that runs `taskset`) and 800,000 requests a second offered,
600,000 were served, yet 99% of the refusals took up to 1.9 s. A node can refuse only as fast as it can read, and replies
leave in order: the queue had moved into the sockets and the client, where the node cannot see it.

So the Go client refuses too. If a node is answering, but has been over 150 ms and 2,048 calls behind for a quarter of a
second, new calls beyond that backlog end at once with `ErrOverloaded`. A silent node does not count, since that is an
election and worth waiting for. With 900,000 offered to the pinned nodes, on another and busier machine, 640,000 to 730,000
were served, 99% of the refusals took at most 18 ms, and the backlog was gone 0.6 s after the surge.

## Those limits were too tight

The next hour of torture failed 3.6% of its requests, against 0.2% before, mostly while peers' messages were delayed. A
connection that carries 30,000 requests a second has 2,048 in flight once each takes 68 ms, and both limits then took a slow
network for overload. With up to 50 ms of delay and one connection a node, the peak was served at only 56,000 a second.

So all three numbers are now 8,192, and the client refuses only when a node is 500 ms behind. The same run then served all
150,000, with a p99 of 195 ms. Raising the connection's limit alone was wrong too: `redis-cli --pipe` got 323,000 refusals in 3M
commands. The node's limit must be no lower than a connection's, and then it got none.
The three now share one definition, `resp.PipelineDepthMax`. A test on a real process caught a mismatch in only one run of six,
so each side has an exact test instead.

The price is that **refusals are slow again.** With 900,000 offered to the pinned nodes, 580,000 to 710,000 are served, in
1.0 GB and with no election, and the backlog is gone 0.3 s after the surge; but 99% of the refusals take up to 2 s. We chose
not to fail requests that could be served. A better signal is a backlog that keeps growing.

## The client sees a backlog grow

**The node cannot do it.** Input that stands waiting for the loop is a sure sign that the loop is full, but `redis-cli --pipe` gives the same sign, and sends faster if it is read faster.
40,000 clients that each wait for their answer give it too, and refusing one of those costs the same two system calls as serving it. So a client would have to ask for refusals, and a client
that knows when to ask can refuse by itself: without a packet, and without waiting behind earlier replies.

The rule above refused any pipeline that was over 8,192 calls and 500 ms deep, and could never help a link with fewer calls. Now a link is overloaded if its oldest call has waited 500 ms, its backlog is growing,
and most of the backlog grew while the node answered and the client's unmet calls grew too. Its backlog is then held to what the node answers in 500 ms, or can work on at once.
A load that has yet to reach its bound has the same history as one that has none, so that one is still refused.

**What failed.** Asking for three intervals of growth in a row passed the model, and on real nodes left waits of 2 s: they answer in fits, and once one link refuses, the client's pending calls
stop growing. So growth is summed, and refused calls count as unmet.

**Measured** on a shared machine, with all five nodes on one core that other work used too, so that capacity itself swung between 100,000 and 300,000 a second:
`tappet bench --binary pinned.sh --seats 100000 --rate 20000 --surge-rate 400000 --clients 800000 --duration 18s --check=false`.

| Two runs each, alternately | The old rule | Now |
|---|---|---|
| Served in the surge, a second | 234,000 and 244,000 | 274,000 and 224,000 |
| 99% of refusals within | 131 and 1,147 ms | 36 and 51 ms |
| 99% of requests sent late by | 134 and 1,147 ms | 49 and 61 ms |
| Calm again after | 3.4 and 1.0 s | 0.6 and 0.7 s |

A refusal takes as long as the generator is late, under either rule: 6 ms in the quietest run, and 305 in the worst. Calls that are served wait 0.5 to 0.8 s meanwhile, at the median.
None was refused at the peak with a node paused or two killed, nor by `tappet torture --faults delay --rate 100000 --duration 30s`.

## Run empty, and time a lone call

That rule inferred the distance from calls that had queued. When capacity collapsed under a limit it took the queue for distance, and stopped refusing. And its limit left the
distance out, so a far node was starved. Two questions had been mixed: whether callers are steadily outrunning the node, and how much of a wait refusing can remove.

| What tells a queue from distance | |
|---|---|
| The kernel's round-trip time | Not built. It ends at a proxy, knows nothing of peers or disks, and differs on each system. |
| The node says how long requests wait | Not built. The queue is in sockets and clients, where the node cannot see it. |
| Time spent unsent behind a window | Not built. The window must follow the distance, which is the same question. |
| A read that jumps the queue, on its own connection | Built: "client: tell a queue from distance by a read that jumps the queue (an experiment)". It never refuses on a network that slows gradually. But a read does not feel a disk: with the same delay there, it was still refusing at the end of the run, 75 to 85% of all calls. |
| **Let the link run empty, and time the next call** | Chosen. It is a real call, so nothing extra is sent, and it feels the disk if it is a write (a read did not, so now [any silence counts](bugs/48-client-refuses-a-light-load.md)). It costs one idle round trip at the start, every 10 s, and whenever the queue is long again. |

The limit is what the node answers in that time and 400 ms more. In the model of `client/overload_test.go`:

| | Before | Now |
|---|---|---|
| Served at twice the capacity, from 2, 60, 200, 350 and 700 ms away | 100, 100, 45, 30, 74% | 100, 99, 97, 95, 82% |
| The wait, 11 s after capacity falls to a twentieth | 6.1 s, and rising | 0.4 s |
| The network slows under a limit, and the load halves | refused to the end, at many delays | over within 11 s |
| Callers catch up after a pause of 3 s | 63,000 refused | none |

At first only an empty link ended a limit early. An independent review added a few steady calls to a load of batches, and those were refused for ever. So it also ends
once a queue that was full is down to a quarter, with nothing refused for 100 ms.

The second question did not get simpler, and the code is about as long as it was. Real processes showed three faults in it. Callers who wait for their answers, but are short of CPU, make the
client's pending calls swing, and each rise was counted; now only a new record is. After a pause of the client's process, callers get as long again to catch up.
And a starved node answers in fits, so that the excess which came while it answered never made up half of the backlog. Now the excess must be a second of work.
**A wrong guess:** 400 ms of work passed the model, but in five runs of five a network that stepped to between 0.5 and 1 s delivered in clumps, and was refused for a while.

### On real processes

`compare`'s case offered twice the rate that is taken within 25 ms. That caused no refusals, and so met the target. It now offers twice the most that is answered, for a whole run, and misses if nothing is refused.
It also counted a booking as a slow refusal if its write was answered and its next read refused.

All five nodes ran on one core, through a script that calls `taskset`, with work that is dear for them, so that the generator had little to do. Other work kept the machine's load at 50 to 100, and shared that core.
`go run -C compare . cases overload --duration 40s --seats 50000 --capacity 25000 -- --binary pinned.sh --reads 0.3 --value-bytes 2048 --skew 0 --processes 4 --connections 4 --check=false`:

| Capacity 13,500 to 18,000 a second | Served, of capacity | 99% of refusals within, ms | The generator's lateness, ms | p99 of the served, s |
|---|---|---|---|---|
| The rule before | 69, 79, 72% | 5,046, 40, 5,014 | 196, 8, 295 | 4.6, 4.5, 4.9 |
| The wrong guess, side by side with it | 83, 85, 78% | 88, 8, 100 | 78, 6, 102 | 1.6, 1.2, 1.8 |
| Now, at a quieter time | 87, 109% | 1.5, 1.7 | 1.2, 1.4 | 1.4, 1.5 |

A refusal takes as long as the generator is late; those of 5 s are timeouts. Capacity is measured a minute earlier, and drifted with the other work, hence the 109%.
With the peak's own mix on two cores (no flags after `--binary`, `--seats 100000`), one run had a capacity of 252,000 a second, served 99%, and refused within 51.5 ms, from a generator that was 52.2 ms late; what was served had a p99 of 1483 ms.

Without overload, `go test ./internal/lab/e2e/slow -run '^$' -bench FarAway -benchtime 1x` moves a client of 50,000 a second to 30 ms, 200 ms and 1 s away. None of 2M requests failed in any, and the p99 was 38, 206 and 1,008 ms.
Four of the last at once, beside other runs that swamped the machine, had 1 to 3% fail, with medians of up to 1.6 s; we took that for real overload, and did not trace it.
