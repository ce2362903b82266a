# Balancing leaders by their cost

**The problem.** [The backend load](backend-load.md) failed in runs of 60 s at rates that it held for 8 s. The median stayed near 3 ms, and the p99 went to hundreds.

## Finding the cause

We guessed that one set of popular trains happened to land on one node, or that snapshots, digests or the collector stalled it. **Both guesses were wrong.**
`tappet bench backend --by-second` now shows each node's share of the answers, its CPU and its slowest answer. This is one second of every ten, from a run at 100,000 a second.

| Second | 5 | 15 | 25 | 35 | 45 | 55 |
|---|---|---|---|---|---|---|
| Shares of the five nodes, % | 12 31 23 18 16 | 19 15 27 23 16 | 21 7 8 51 14 | 2 51 21 9 17 | 7 45 10 21 16 | 67 10 12 2 9 |
| Write p99, ms | 6 | 7 | 96 | 129 | 68 | 463 |

Chance does not give a node 2%. Our own controller did, by balancing for trains that were no longer popular ([B1970](bugs/1970-balancing-piled-groups-on-one-node.md)). It waits 11 s before its first move, so a short run never saw it.

## The options

A p99 over 60 s allows 0.6 s of slow requests in all. If the load shifts five times, each shift has about a tenth of a second.

| Option | Result |
|---|---|
| Have the controller go only by load that has lasted | We did this first. The busiest node has 31 to 33%, which is what chance gives. |
| Make the controller quicker | This was not built. A measurement, gossip, a round, a commit and more gossip take over a second, and a thousand nodes would all have to hear of each group's load that often. |
| **Let each node give groups away by itself** | The nodes of a cell already greet each other, and `leading` can already hand a group over. The busiest node has 23 to 24%. The most popular train's group alone has about a fifth. |

## The design

[balance.go](../internal/core/leading/balance.go) has the rule, and [the specification](../spec/thresholds.md#busy-nodes) its numbers. The map still says where a group belongs, and the group returns there once that would do no harm.

| Choice | Why |
|---|---|
| A group's cost is 20 µs for each request, and the estimated time of its commands. | Most of a small request's CPU goes to its socket, where the group cannot see it. A count alone would take a heavy script for a `GET`. |
| Nothing moves unless the node uses half of its cores, or of its engine's thread. | A handover aborts watches and redirects clients, and an idle node gains nothing by it. |
| The evidence is a cumulative sum of the cost above the limit. | A fixed window is too slow for a large excess, or too jumpy for a small one. A stall counts as credit, or the burst after it would pass for a rush. |
| Costs are means over 300 requests, and at least 60 ms. | A few costly requests are noisy, and must not move leaders. |
| The taker must be less busy, and not much slower. | A small or distant node has little cost for a reason. |
| The busy group itself may be the one that moves. | The node of the last rush is nearly empty, so that can settle a shift with one handover. |
| A node makes six moves at once, and then one every 2 s. | A load that shifts too fast to be followed must not keep the groups moving. |

**A wrong guess:** that a group could go home as soon as its node had room. In the first tick of a shift a node looks idle, so its groups came back just as it was given the new busy one, and could not leave again for 2 s.
The unit test's node was left with 29%. A return now waits until it has been harmless for 2 to 4 s.

## What each change gains

These are runs of 60 s on five nodes of four cores: `tappet bench backend --cores-per-node 4 --duration 60s --rate R --by-second`. Each figure is one run, and all histories were valid.

| Requests a second | 100,000 | 130,000 | 160,000 | 200,000 | 240,000 | 280,000 |
|---|--:|--:|--:|--:|--:|--:|
| Write p99 before, in ms | 8.1 | 96 | | | | |
| With the controller's fix alone | | | 11 (2%) | falls behind (8%) | | |
| With both | 5.4 | 6.6 | 7.7 | 20 (8%) | 930 (13%) | falls behind (5%) |
| The busiest node's share before | 43% | 54% | | | | |
| With the controller's fix alone | | | 31% | 33% | | |
| With both | 23% | 24% | 23% | 23% | 24% | 25% |

The figures in brackets are steal time. Those runs were on another and busier machine, so the two at 160,000 do not compare exactly. The run of the first table had older builds of the rest of the node, and 2% steal time.

## What a handover costs

The generator acts as a stock client does that learns one slot from each `MOVED`. A request that is waiting for a connection to the old leader still goes there first.
At 100,000 a second, 29 handovers caused 57,000 redirections and no other error. The seconds in which the load shifted had a p99 of 5 to 6 ms, like the rest, and the slowest of all requests took 25 ms.

## What is left

- A node that is already full when the load shifts builds a backlog before it can act, and that backlog then follows the group. It [now acts sooner](engine-on-every-core.md#a-full-node-gives-groups-away-sooner-74cc2e5a).
- The map's policies for dividing groups go by the leaders that the map prefers. They can copy slots to ease a node that has already given those groups away.
- Two nodes can choose the same taker if their ticks fall within a round trip. That one then gives something away in turn.
- The generator takes 24 to 28 µs of CPU for a request, and the aim was 15. In a profile, half was the kernel's sending and receiving, which on one machine includes delivery to the server's socket. A fifth was naps, which are now longer, and a seventh was TLS.
