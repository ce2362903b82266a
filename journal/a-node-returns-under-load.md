# A node returns under load

## The problem

On five machines with 8,000 TLS connections to each node, clients saw three things.

- A node that had been killed came back, and for two seconds the p99 was 0.7 to 1.9 s. The aim is at most twice the p99 before the fault.
- A pause of 3 s gave long waits for 4 to 5 s. The aim is that they end within 1 s of the election, for a client that asks for new routes.
- After a cut had healed, clients got `ERR max number of clients reached`. That is [B3013](bugs/3013-a-healed-node-refuses-clients.md), whose page has the fix.

Overload also led to a storm of handshakes ([B3012](bugs/3012-a-rush-outlasts-its-load.md)).

## How it was measured

Runs are on one virtual AMD EPYC, with three nodes of four cores and one disk. Other work shared the machine. A figure after a slash is the steal time in %, and latencies with over 5 mean little.

    tappet bench backend --nodes 3 --cores-per-node 4 --groups 36 --connections 15000 --rate 90000 --trains 1000 \
        --warmup 1s --by-second --event kill --event-at 3s --outage 2s --duration 14s --redial each --binary BUILD

One build of the generator drove both the old nodes (`6f75d9aa`) and the new ones, through `--binary`. Every history was valid.

At first we could not repeat the trouble: the groups returned with a p99 of 5 ms. The generator refilled its pools in the background, and had done so within the 2 s that a returning node waits anyway.
So it now has `--redial`. With `demand`, a request that finds no idle connection opens one, as in go-redis. With `each`, every connection is a process of its own, which dials at its next request and waits for that.

## A return

**Cause.** The node got all its groups within half a second, which here is 30,000 requests a second. Each of the first 5,000 needed a handshake, and it makes about 4,000 of those a second. So the last waited for over a second.

| Lead | What we found |
|---|---|
| A handshake is too costly | It takes 410 µs of the node's CPU, with its login. The key exchange is 41% of that, and the signature 6%. No tuning closes a gap of seven times. |
| Resuming sessions | Not built. TLS 1.3 in Go still makes the key exchange then, and Go clients keep no sessions by default. |
| The login's hash | It is one SHA-256, and does not show in the profile. |
| Catching up | With an outage of 2 s it is over in 0.6 s, well before any group returns. |
| Waiting until the lobby is empty | A client that dials on demand is not in the lobby until a group has returned. |

**The rule** is in `core/leading/returning.go`. A node tells its peers that it is crowded while over 500 clients log in each second. For 30 s after its return, they give it nothing while it is.
Each group also waits for quiet in proportion to its cost. So the cheapest group goes first, although the groups are at several nodes that do not confer, and its requests open the connections at a rate that the node can take.
The rule for busy nodes obeys this too, or it would give the empty node the costliest group at once. Only logins count, so strangers still have no say in who leads.

These are the write p99s in ms. The worst second is counted from when the first group could return.

| Pools | Build | Before the fault | Worst second | Seconds from the restart until most groups were back | Steal |
|---|---|---|---|---|---|
| `each` | old | 4.4 to 5.2 | 791 | 3 | 3.1 |
| | old | 6.3 to 8.3 | 676 | 3 | 3.9 |
| | old | 3.9 to 4.5 | 778 | 3 | 2.2 |
| | this rule alone | 3.2 to 3.8 | 6.2, and 8.1 five seconds after the return | 6 | 1.1 |
| | with the changes to the lobby below | 7.6 to 11.2 | 20.1 | 7 | 1.1 |
| | the same | 5.4 to 6.0 | 45.1 | over 8 | 1.3 |
| | the same, with the data in memory and hot trains that stay | 3.8 to 4.4 | 16.9 | 6 | 2.9 |
| | that, and a wide table of files | 7.6 to 9.0 | 15.6 | 8 | 6.8 |
| `demand` | old | 4.5 to 6.2 | 109 | 3 | 3.1 |
| | with the changes to the lobby | 4.0 to 4.2 | 15.7 | 5 | 3.4 |
| `eager` | this rule alone | 4.0 | 9.3 | 3 | 1.7 |

So the worst second is 17 to 120 times better with `each`, and 7 times with `demand`. **But it was within twice the p99 before the fault in only two of the seven new runs, both of which were noisy before the fault too.** The first new run was within it until the groups were back.
The 45.1 and the 15.7 fell in the second in which the hot trains changed, and all nodes were slow then. In the 16.9, it was the returning node's answers that were slow.

**The table of files.** Linux doubles a process's table of descriptors as they come, and waits for every core each time. In a small program, opening 9,000 stood still six times, for 19 to 38 ms each, in all of three runs.
With the table widened at the start, which took 18 to 31 ms once, none took 2 ms. A server now does that. The one run of a cluster with it had too much steal time to show a gain.

**Cost.** The other nodes carry the returning one's load for 2 to 6 s longer, and for up to 30 s if its clients never stop connecting. The report between nodes has a new flag, from format level 13, and is no longer than before.

## A pause

Nothing in the nodes makes a pause last. What decides is when the client stops waiting for the frozen node.

| Client | Build | From the pause until the backlog was answered | Worst p99 as the groups returned, ms | Steal |
|---|---|---|---|---|
| It tries another node after 500 ms | old | 851 ms | The run ended first. | 7.8 |
| The same, with `--redial each` | this rule alone | 768 ms | 7.5 while its clients connected; 47 and 65 in two later seconds, at all nodes | 3.7 |
| It waits for 3 s, with `--redial each` | old | 3,906 ms | 47 | 11.6 |

The first two include the election, so the aim was met already. The third is what was seen on five machines: the client learned nothing until the node woke, and the other two then needed 0.8 s for its backlog.
On waking, the node had caught up and closed its 5,000 dead connections within a second, with 1.5 cores. That second had a p99 of 17.5 ms.

## Timeouts that cause handshakes

We ran the tester's script with one rush and shorter phases. Three nodes of one core have 6,000 TLS connections each at their plain addresses, which time out after 1 s. The load is 15,000 a second, 56,250 for 8 s, and then 15,000 for 14 s.

**Two wrong guesses.** Handshakes did not take the machine: they had 18 to 27% of a core in the storm. Nor did they starve the forwarder's goroutines: Go's run queues were empty.

**Cause.** In the storm, a node admitted 668 connections a second, gave 691 answers and had 645 timeouts. Almost no first request timed out. So each new connection got exactly one answer.
By reading, a newcomer is served early in the fair queue, and its second request then waits behind 5,000 connections whose clients have gone. Each that timed out joined those. The first change below bears that out: with it, 561 connections got 7,500 answers a second.
Meanwhile the lobby was nearly empty while 4,000 dials a second failed, since the ration of arrivals counted honest ones too, and dropped their SYNs.

| Build | Answers a second in the rush | Timeouts from 1 s after the rush | Failed dials then | The last failures, s after the rush | Connections a second that a node took back | Steal |
|---|---|---|---|---|---|---|
| Old | 19,900 | 11,356 | 58,516 | still at 14 | 600 to 900 | 5.0 |
| Old | 25,500 | 11,201 | 54,778 | still at 14 | 600 to 900 | 6.1 |
| Handshakes keep to the strangers' share while a request has waited 100 ms to be read | 21,600 | 0 | 16,304 | 9 | 550 to 900 | 11.7 |
| And a login refunds its arrival, and has its address heard again | 20,800 | 1 | 32,013, at two nodes | 10 | 650 to 1,100 | 4.9 |
| And none is greeted who left while in the kernel's queue | 33,500 | 6,108 | 14,913 | 8 | 1,350 to 1,450 | 9.6 |

In the last run, a node's clients first timed out a second after the rush, while its backlog drained. Those timeouts were over in 2 s, and did not come back. One more new run is left out, because no client timed out in it at all.
These are single runs on a noisy machine. They show the gain of the first change clearly, that of the second weakly, and that of the third not by itself. It saves one handshake for each client that has gone.

Cluster addresses had no timeout in one run of the old build, at 35,000 a second and 131,250 in the rush.

## What stands in the way

- **The second in which the node starts** has a p99 of 7 to 31 ms, in both builds. With `--redial eager` it was 77 ms, but the generator then sent late, busy with its own handshakes. The peers' engines spent only about 10 ms each on sending the missed entries.
  With the data in memory it was 7.0 and 8.3 ms, so the shared disk is a suspect. We did not trace it further.
- **While its clients connect, the returning node's slowest answers take 11 to 49 ms.** It then has 1 to 3% of the requests, so those can set the p99. Its heap is new and is collected often, which is only a guess at the cause. A wide table of files did not end them.
- **A node of one core needs 4 to 8 s to take 6,000 clients back,** beside its usual load. At 410 µs each, that is 2.5 s of its core. A request that waits for such a dial can fail meanwhile.
- **A loop still reads and answers the requests of clients that have gone,** in their turn. We did not change that.
- **go-redis's spare connections** do not log in until they are used, so they do not make a node count as crowded. [B3009](bugs/3009-spare-connections-fail-requests.md) and [B3010](bugs/3010-warm-pools-are-taken-for-a-flood.md) are still open.
