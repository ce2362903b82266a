# A client's packets in a large cluster

## The problem

Cells bound a server's peers, but nothing bounded a client's. From 5 servers to 100, at the same load for each (`7badfca`, with the commands of [docs/scaling.md](../docs/scaling.md)), write p99 went from 14.5 ms to 346,
while the servers' own histograms stayed level: 99.5 to 99.8% of writes within 25 ms. A generator's 150,000 requests a second are 30,000 for each of five
connections, which batch by themselves, or 1,500 for each of 100, which do not. It sent nearly a packet for each request, and on virtual machines the
packet is the unit of cost.

## Options

One generator with 20 connections to each of five servers has the traffic of 100 servers at a twentieth of the price, so we began there. A fixed sleep after each
write took p99 from 17 and 27 ms to 10.7 (2 ms) and 13.1 (4 ms). But a fixed sleep taxes a lone caller too. The rest ran on 50 servers of 4 cores
and 10 generators, at 1.5M requests a second, for 12 s each, one after another on the same machines:

| | Write p99 | p99.9 | Packets a second from a generator | Into a server |
|---|---|---|---|---|
| Write at once | 45.6 ms | 70 ms | 102,000 | 31,000 |
| **A gap of 50 µs for each busy link, and only behind unanswered calls** | 20.2 ms | 27 ms | 27,000 | 16,000 |
| The same gap, even on a link that owes nothing | 21.4 ms | 30 ms | 26,000 | 16,000 |
| The chosen gap, and one two-way stream for each pair of peers | 20.6 ms | 27 ms | 27,000 | 13,000 |
| 80 µs always, two-way streams, and replies a whole batch at a time | 18.3 ms | 25 ms | 13,000 | 10,000 |

`tappet bench --on-sales 10 --seats 300000 --check=false --connections 1`, otherwise as in [docs/scaling.md](../docs/scaling.md).

## Why

The gap grows with the number of busy links, up to 5 ms at 100 of them. A generator sent 27,000 packets a second to 50 servers, and the same to 100; beyond that they grow again. A call waits only behind earlier ones, whose replies
must come first anyway, and for at most half as long as they have. So a lone call never waits. On five nodes on one machine it cost nothing that we could
measure: p99 was 8.1 to 12.5 ms before and 7.1 to 10.2 after, in four alternating runs of `tappet bench --duration 30s`.

We expected more from the other two. A one-way stream draws a bare acknowledgement for every frame, and two-way streams did remove those, but the wait did not
move. Everything together gained 2 ms in one run. For that we would have had to teach fault injection about accepted connections, and hold finished
replies behind a group in election. Both are in `231cf51`.

Stock clients get none of this. One that does not pipeline still sends a packet for each request.

## Lost packets

With 1% of packets lost, write p99 was over 100 ms, because Linux waits at least 200 ms to resend the last packet of a burst. From 6.15 a socket may ask for less. On 25 servers, with five
generators of `tappet bench --rate 30000 --seats 100000 --duration 10s --check=false --connections 1`, one run after another:

| Least wait | Write p99 |
|---|---|
| 200 ms | 134, 125 ms |
| **50 ms** | 61, 70 ms |
| 20 ms | 89 ms |

Below 40 ms a sender would resend whatever a stock client is merely slow to acknowledge. At 50, `tappet bench --driver rueidis --connections 2000 --rate 30000` on loopback resent 12 packets of 2.5 million.

Stalls of 200 and 640 ms remained, and we blamed the tunnel. Later we found that the generator had its own dialer, so only the servers had the shorter wait. The client's half has a test, but no measurement.
