# Several loops for the clients

**The problem.** One thread served all of a node's clients. Under [a real backend's load](backend-load.md), with 10,000 TLS connections that have one request each, that thread was full at about 40,000 requests a second, with most cores idle.
We had turned several loops down twice, in [loop.md](loop.md) and [cores.md](cores.md), because the accounts and the fair queue would have to be shared. Both times we measured with deep pipelines, which hide the cost of a socket.

## The design

Each address has a loop for every two cores, and at most six. A new connection goes to the loop that has the fewest. A loop owns its sockets, TLS, parsers, fair queue and calls.
These are the things that must hold for all loops together.

| What | Its owner | What else we considered |
|---|---|---|
| Memory and the small window | [Package budget](../internal/front/budget/budget.go). A loop counts its own part, and shows it to the others at the end of each turn, or once it has changed by 256 KiB. | An atomic counter for each pool would move six cache lines between cores for every request. An even part for each loop would leave a single connection a sixth of the window. |
| The window for large commands | One structure under a lock. Room is set aside for a waiting connection before it is woken. | If it were only woken, the loop that had made the room would always take it again first, and the other loops' writers would starve. A window for each loop would put up to six times as much into a slow link. |
| Fairness | Each loop's own queue, in which a client is charged once for every loop that works for it. | Adding up a client's charges over all loops starves its connections in any loop that it shares, since its charge keeps rising elsewhere. |
| The backlog before the engine | One `Exchange` for all loops. Each may always add one turn's requests. | With one for each loop, the engine's turn would grow with their number. |
| Subscriptions | The first loop. A connection moves there when it first subscribes. | A hub and a listener in each loop would match, keep and send every message up to six times. |
| Scripts | One cache under a lock. | `SCRIPT FLUSH` would have to visit each loop. |
| Statistics | Each loop counts, and a question adds them up. | |
| The guard against resent writes | The marks were shared already. The order of an end and its copy is in [the specification](../spec/patience.md#with-several-loops). | Keeping a host to one loop is simpler, but a backend or a load balancer is often one host. |

The specification first had a loop publish the hash of every write that a slow connection might resend. That takes a lock for each write of a long pipeline.
A count of slow connections for each client is enough, because waiting for another loop's next poll is cheap.
We also found that the first rule was too weak. If one loop stands still with a write unread, it is not enough to hold the copy until that loop has polled, because the copy may then run first and leave no mark. So now all loops stand still together.

A plain address used to give its forwarder a thread of its own. Each loop now runs its own forwarder, and the loops share the connections to the leaders.

## What each step gained

These are for one node on four cores with 10,000 connections, at 60,000 requests a second, on a machine that others shared. Each is one profile of 3 s, in µs of the loops' CPU for a request.
The kernel's part varied by 1.5 µs between runs of the same code, so the last column is the one to trust. The command was `tappet bench backend --nodes 1 --cores-per-node 4 --rate 60000 --scripts 0.05`, with `perf record -g`.

| | All | Sending | Receiving | epoll and sleeping | Our own code and TLS |
|---|--:|--:|--:|--:|--:|
| Two loops | 16.2 | 7.6 | 1.0 | 1.2 | 6.3 |
| Edge triggering, and `sendto` in place of `write` | 16.0 | 7.9 | 0.8 | 1.1 | 6.1 |
| No heap for idle connections, and replies first | 13.7 | 6.3 | 0.7 | 0.8 | 5.6 |
| Prefetching, and one reading of the clock for a poll | 13.4 | 7.1 | 0.7 | 0.9 | 4.4 |

With the usual fifth of scripts, one loop answered 35,000 of those 60,000 a second, and two loops answered all. A request now costs one `recvfrom` and one `sendto`, and `epoll_ctl` has left the profile.
The floor for an echo server with TLS is 11 to 13 µs. Over half of what is left is the kernel's sending, which on loopback includes the receiver's TCP.

**Wrong guesses.** We expected 5 µs from the fair queue, which an earlier profile had blamed. It gave 0.5. The rest were cache misses, which that profile had charged to whichever function touched a connection first.
We also meant to make `conn` compact. But crypto/tls keeps about 1 KB for each direction and another for the connection, which we cannot shrink. Prefetching hides both, so `conn` is as large as it was.

**The couriers are gone.** They were goroutines that made a turn's small writes for the one loop. They cost a copy of each reply and a second go for its connection.
Subscribers are all in one loop, so a wide fan-out may miss them. In one noisy run of `BenchmarkFanOut` each, a message reached 5,000 subscribers in 109 ms in place of 119 at a node, but in 98 ms in place of 53 at a proxy. Valkey took 81 and 104 ms beside those. [The other loops now help](crowds-and-readers.md#what-each-change-gained).

## Storms and overload

A second process opened 10,000 TLS connections at once, and two seconds later ended, beside a load of 15,000 requests a second on 2,000 connections. It shared the generator's cores, so these figures are too high by an unknown amount. Each is one run.

| | The load's worst second, write p99 | Another user's slowest request |
|---|--:|--:|
| One loop | 387 ms | 36 ms |
| Two loops, which leave all but eight closes a turn to another goroutine | 60 ms | 25 ms |

A node of three cores that could answer about 32,000 requests a second, nine tenths of them scripts, was offered 80,000 on 10,000 connections. It answered 34,000, and another user's slowest request took 21 ms.
Fewer of those scripts changed anything, so they were cheaper.

## On a quiet machine

These compare `6f933ae4`, which has the loops and nothing else, with its parent. They took turns, three times each, for only 3 or 4 s.

| Write p99 in ms, and the servers' µs of CPU for a request | One loop | Several |
|---|---|---|
| One node of eight cores, 100,000 a second of the backend load | It fell behind in all three runs. | 9.7, 15, 20, at 44 to 48 µs |
| Five nodes of five cores, 2M a second of the pipelined load | 58, 20, 38, at 6.3 µs | 25, 18, 26, at 6.8 to 7.2 µs |

So five pipelined connections cost about an eighth more CPU in three loops than in one. Filling the first loop before using the next would avoid that, and would keep fewer loops awake under a light load.
We did not build it. Most tests have few connections, and would then no longer run on several loops.

## The proxy

A proxy has no engine, and its loops did 25 of its 37 µs for a request, at 40,000 a second. So it has three loops for every four cores.
Packing a script took 9 µs, because its arguments were allocated and its source was copied twice. Mending that took the forwarder's part from 5.5 to 4.2 µs a request.

**The target of 150,000 a second on four cores is not shown, and is probably not met.** Our one comparison ran on a host that was short of CPU, where the same build answered 48,000 and 120,000 a second for the same CPU time. Two loops answered 41,000 to 59,000 there.
The trip through `client` is unchanged. Its links cost 8 µs a request and their scheduling 3, partly because each script takes a connection of its own, and so a packet of its own. Every call of a script also carries its source. [Numbered batches](numbered-batches.md) have since removed both, and a proxy has a loop for every core.

**Slower turns for a crowd lost.** A loop with 256 connections or more took a turn every 600 µs, and at a plain address served for that long too, so that more requests would share a packet.
One pair of runs showed 37 µs in place of 39 in the proxy, and another 38 in place of 36 in a node. The write p99 was worse in both: 32 ms against 24, and 21 against 8. The machine was crowded, so this is weak evidence.
The commits are `2bae6657` and `8d215349`, and `ee2b3611` removes them.

## Tests that changed

The rigs of `front` and `forward` now have three loops, and a node in a test has as many as its cores give it. [loops_test.go](../internal/front/loops_test.go) has what must hold for all loops together.

| Test | Change |
|---|---|
| `TestABacklogStaysWithItsConnectionsAndKeepsItsOrder` | It is looser. The exchange may be passed by one turn of each loop, and not by one turn in all. |
| `TestALightUserDoesNotQueueBehindHeavyOnes` | It has 50 heavy users in each loop, and counts only the writes of the light user's loop. The limit is the same. |
| `TestAConnectionThatWasResetRunsNothing`, `TestAVisitOutlastsTheLoopsBecomingBusy` | They stop, or keep busy, the loop that has the connection. |
| `TestProcessorsHeedALimit` | It expects a processor for each further loop. |
| The three tests of couriers | They went with the couriers. |
