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

## 25 to 100 machines: packets between clients and servers

Cells did what they are for. CPU for each request was 24 to 26 µs at every size, as each server still has four busy peers. But write p99 went from 14.5 ms to 346.
The servers' own histograms, from reading a write to writing its reply, show where:

| Servers | Generators | Answered within 25 ms, in the server | p99 at the clients |
|---|---|---|---|
| 5 | 1 | 99.5% | 14.5 ms |
| 25 | 5 | 99.8% | 24.7 ms |
| 50 | 10 | 99.7% | 103 ms |
| 100 | 20 | 99.6% | 346 ms |
| 50 | 40 | 97.8% | 34.6 ms |
| 100 | 40 | 98.8% | 75.3 ms |

With one generator for each on-sale, the servers are as quick at 100 as at 5, and the time is lost outside them. A generator's 150,000 requests a second are 30,000 for each of five
connections, which batch well, or 1,500 for each of 100, which hardly batch at all. Even at half that rate, the two threads of a generator's tunnel were 86% and 74% busy.
Lowering the rate by a fifth did not help; spreading it over 40 generators did. That moves the packets to the servers, which then each hear from 40, and their own tail grows.
At 100 servers, 38 of the 40 generators saw a p99 of 32 to 48 ms, and two saw 113 and 199.

So cells bound a server's peers, but nothing bounds a client's. Not tried, for want of time on the machines:

- Letting the client hold a connection's requests for a millisecond or two while earlier ones are unanswered.
- Fewer, larger servers: 25 of 8 cores halve the connections. Five of them carried 300,000 a second at a p99 of 21 to 63 ms before the tuning.
- A network that is not tunnelled.

## 1,000 machines

Not run. We asked for them once; after 20 minutes none had started.

## Many nodes on one machine

Each cell batches only its own requests, so the same load costs more the more cells share it: at the peak, 31 µs a request on 5 nodes and 64 on 25. On 100 nodes, 32 shared cores
answered only 56,000 to 74,000 of the 150,000 a second, with a valid history. Add cells for load, not ahead of it.
