# What limits each size

The figures, machines and commands are in [docs/scaling.md](../docs/scaling.md). This is how we read them.

## One core: the network's cost

At 5,000 requests a second, five one-core machines were 70% busy, of which Tappet was 17%. The rest was the tunnel that carried their packets, and the hosts then
took a fifth of the time away; p99 was 43 ms. We suspected that a sync blocked Go's only thread, and tried `GOMAXPROCS=4`: 47 ms. It was not that. On such
machines the unit of cost is the packet.

## Five machines: a wrong guess about TCP

The first peak on five machines had stalls of 0.2 to 1 s. They used BBR, which paces its sends and nearly stops every ten seconds to measure the path, so we had every socket
ask for CUBIC. The first runs looked better. Then we alternated the two builds, twice each on two clusters, and noted the slowest write:

| | 4 cores | 8 cores |
|---|---|---|
| BBR | 42 ms, 268 ms | 1,057 ms, 268 ms |
| CUBIC | 75 ms, 541 ms | 261 ms, 510 ms |

The medians were equal too, and the change was dropped. We did not find the cause. After the node's loops were paced ([speed.md](speed.md)), five machines showed no such stall in
two runs, but each larger run still had a slowest request of 0.4 to 1.2 s.

## 25 to 100 machines: packets, and then the slowest machines

Cells did what they are for: at the same load for each server, CPU for each request is the same at every size. The first thing that did grow was a client's packets; [packets.md](packets.md)
has that. Side by side on 50 servers, mending it took p99 from 46 ms to 20. (An earlier set of machines had given 103 ms on `7badfca`.)

**The slow requests were partly ours.** Every large run had a few of 0.2 to 1.2 s. In a 50 s run we set each generator's slowest request of each second
beside the servers' logs. Two of the three bad moments were moves of leaders, and the waits, 144 to 363 ms, were sums of the client's backoffs. We suspected the client's
routes, and could not reproduce it on one machine, where every node has a new map at once. Then we gave the simulator's leader a new map a second before
its successor. The successor, by its old map, handed the group straight back: **one move took 51 elections.** At first a new leader ignored the map's preference for 2 s. Now frames carry the map's version, and it does so for as long as a peer has a newer one.
The third moment looks like TCP's 200 ms timeout. One run since had a request of 1 s, which we have not explained.

**What is left is the slowest machines.** Our next 100 servers were on crowded hosts, where even five had a p99 of 35 ms, and 100 had 70. Sorted by how much
time the host took from them, the servers answered this share of writes within 25 ms:

| Cores taken | up to 0.09 | to 0.25 | to 0.49 | to 1.7 |
|---|---|---|---|---|
| Within 25 ms | 98.6% | 96.8% | 97.6% | 83.7% |

A slow follower is outvoted, but a slow leader slows its share of all requests, and among 100 machines 1% is a single one. The client's gap adds up to 5 ms
at that size too. So a node that is short of CPU now [gives groups away](slow-nodes.md).

**We had also compared the wrong things:** 100 machines against five others, and at one load. Five can be lucky, and "at the same wait" needs a curve. So on quiet hosts we ran the same
100 as one cluster and as twenty of five, at rising loads. Five servers carry five times the peak, and the one cluster carries 70 to 88% of that for each. Two things make the gap:

- **Fan-out.** A generator sent 30,000 to 38,000 packets a second to the one cluster, and 10,000 to five servers. Its median write took 14 to 23 ms against 8 to 11, of which only about 3 ms more was inside
  the servers. Twenty-five servers show the same when a generator opens 100 connections to them: at 600,000 a second for each five, p50 went from 8.0 ms to 10.8 and 11.6.
- **Uneven machines.** In one cluster a slow server is in every client's p99. In the 45 s run, the mean write took 11 ms inside the median server and 197 inside the worst.

What did not help, each at that load with 100 connections a generator:

| | Write p99 | As it is |
|---|---|---|
| A gap of 25 µs for each busy link | 28, 25 ms | 28, 20 ms |
| Of 10 µs | 47 ms | |
| A call may wait as long as the oldest has, not half: 18% fewer packets | 28, 25, 19, 19 ms | 31, 22, 29, 21 ms |
| One server loop for clients, not two | 216, 25, 27 ms | 22, 39, 59 ms |

The last two are within the noise, and their medians did not move. What would remove the fan-out is a client that talks to a few nodes, which forward for it. That costs every request a hop, and is not
how Redis Cluster clients work, so we did not build it. Sharing groups among cells by load and speed, not by count, is the other thing left to try.

Two foundings on the 100 machines left their nodes waiting for `tappet init`, both within a minute of the machines' first use. We had not kept its output.

## 1,000 nodes

We asked for 1,000 machines twice, and each time none had started after 20 minutes. Starting 1,000 processes on one machine taught us more than we expected, by
failing: they had not formed after two minutes, and `perf` said why.

- **Every node worked out a new arrangement of all cells every 2 s,** which is quadratic, to count unsettled groups for a status page that nobody was reading.
  That was 12% of all CPU. We had written that an idle node's work does not grow with the cluster, and never measured it beyond 25.
- **Gossip spent 39% on JSON,** mostly on copies of reports that it already had. See [gossip.md](gossip.md).

With those mended, 1,253 of 2,000 groups had leaders after two minutes. Each node had under 3% of a core there, which is about what it needs to idle.

**Idling** took 2.6 to 5.8% of a core even among 20 one-core machines. Most of it was Go's scheduler: after each rare turn the loop napped to gather a batch
that never came, and a nap keeps Go's monitor thread polling. Not napping when turns are rare gave 1.2 to 3.0%. Putting the heartbeats of a node's groups in step, so that they
share frames, gave 1.0 to 2.5%. (12 s each, on the same machines, from `/proc`.) [idle.md](idle.md) goes on from there.

**Ten nodes on each of 100 machines** then formed in seconds, and showed a bug that five never could. During a split, one generator of twenty timed out 651 requests,
waiting on a node of the small side. The client asks for routes among its seeds and the leaders named in the last answer. The small side names only itself. So one unlucky
question left it with 330 wrong nodes to ask and four right ones. With five nodes, the seeds are everybody. Once the client also asked the nodes that it was using,
the same run failed nothing. An independent audit then showed that this was not enough: if all of those are in doubt at once, one answer displaces them all. Remembering
them for a minute only hid the fault, which was the server's, and struck stock clients too. [routes.md](routes.md) has the cure, which was tested on 15 nodes and not on the 1,000.

**A stock client was then tried, and its generator failed.** We had given the machines back before seeing that the reports had not been copied, so we made the run again. The cause was in two places.
rueidis spreads its lookups over 30 s in a cluster of this size, which no server can change. And our driver had replaced its dialer without keeping the timeout, so a request for a destroyed machine dialled until its
deadline. The same driver had kept our own client from using its [quicker resending](packets.md#lost-packets).

In each of these runs nodes said over 500 times that they were short of CPU, as ten or twenty on four cores may well be.

## Many nodes on one machine

Each cell batches only its own requests, so the same load costs more the more cells share it: at the peak, 35 µs a request on 5 nodes and 105 on 25. Add cells for load, not ahead of it.

On 100 nodes only 67,000 of the 150,000 a second were answered, and we had blamed the servers. But they were answering in 7 to 10 ms. They spend whatever CPU there is
on smaller batches, and the generator was one of 200 threads that wanted 32 cores. With four cores kept from the servers, all 150,000 were answered, at a p99 of 151 ms.
