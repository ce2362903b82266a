# Runs at scale before release 1.0

One cluster on 100 machines has answered 9 million requests a second at a write p99 of 28 ms, and 12 million at 45 to 86 ms. Tappet has also run as 1,000 nodes
through faults. CPU for each request stays flat when machines and load grow together. The wait does not, and it has not been run on 1,000 *machines*.

| Target | Measured | |
|---|---|---|
| The peak on 5 machines of 4 cores | write p99 9.7 ms | served |
| The same in three zones 2 ms apart, and one lost | the loss held requests for up to 0.85 s, and failed none | met |
| 1.5M a second over 20M keys on 200 cores, write p99 at most 25 ms | 21.2 ms; on crowded hosts, 73 ms | met on quiet hosts only |
| At 100 servers, 80% of the throughput a server of 5, at the same wait | about 70% at a p99 of 28 ms, 78% at 45 ms and 88% at 84 ms | **missed** |
| Growing from 5 to 15 nodes at the peak loses no request, and the worst second's p99 is under 50 ms | none lost; 15, 28 and 48 ms | met |
| 1,000 machines form in 2 minutes and serve through faults | 1,000 nodes on 50 or 100 machines formed in 6 to 12 s, and served through them | **not run** on 1,000 machines |
| Any node names a new leader within 2 s | at most 0.8 to 1.7 s from the old one's freezing, in four runs, on up to 296 of those 1,000 | met where we looked |
| So that stock clients are served within 5 s there too | rueidis failed 0.2% of its requests: it puts off asking, by up to 30 s | **missed** |
| An idle node among 1,000 uses under 5% of a core | median 1.8% and at most 2.4%; on another set of machines 3.3%, with one node in 100 at 5 to 5.8%. Older code on crowded hosts reached 6.8% | met by nearly all |

## On separate machines

![CPU and write p99 from 5 to 100 servers](img/scaling.svg)

**The machines** were virtual, on shared hosts whose processors differ by up to a factor of two: servers of 4 cores, generators of 8.
Their network is a tunnel that runs on the machines' own cores, so packets cost far more than on a real one: beside each server's 0.8 of
a core, the machine spent 1.2 more. No TLS. We had two sorts, and could not choose:

- **Quiet hosts:** a round trip of 1 or 2 ms. The hosts took up to 0.04 of a core from the average server and 0.9 from the worst, and up to 2.1 from a generator.
- **Crowded hosts:** a round trip of 3 ms. They took 0.3 to 0.4 of a core from the average server and up to 1.9 from the worst, and up to 3.6 from a generator.

Each row is one run on a new cluster. Every five servers have 60 groups and one on-sale (150,000 requests a second, 2M seats,
40,000 clients). No request failed, and every history that was checked was valid.

| Hosts | Servers | Answered a second | Write p50 | p99 | p99.9 | Worst second's p99 | Server CPU a request | Operations checked |
|---|---|---|---|---|---|---|---|---|
| quiet; 60 s | 5 | 150,000 | 6.3 ms | 9.7 ms | 16 ms | 40 ms | 25.6 µs | 13M |
| quiet; 15 s, 300,000 seats | 25 | 750,000 | 5.8 ms | 11.9 ms | 18 ms | 14 ms | 23.2 µs | none |
| quiet; 50 s | 50 | 1,500,000 | 11 ms | 21.2 ms | 31 ms | 25 ms | 27.5 µs | 118M |
| quiet; 15 s, 300,000 seats | 100 | 3,000,000 | 11 ms | 23.6 ms | 32 ms | 26 ms | 23.4 µs | none |
| crowded; 20 s | 5 | 150,000 | 15 ms | 35 ms | 56 ms | 55 ms | 32.3 µs | 7.3M |
| | 25 | 750,000 | 15 ms | 59 ms | 96 ms | 72 ms | 32.4 µs | 37M |
| | 50 | 1,500,000 | 18 ms | 73 ms | 210 ms | 216 ms | 32.4 µs | 73M |
| | 100 | 3,000,000 | 26 ms | 70 ms | 120 ms | 85 ms | 32.3 µs | 146M |

```sh
tappet serve --insecure --name s$i --dir DIR --listen :7001 --peer :9001 --http :8001 --advertise s$i    # on each of 50 servers
URL=$(tappet init --groups 600 s{0..49}:7001 | tail -1)
tappet bench --on-sales 2 --seed $i --start-at $t --duration 50s --connections 1 --json $URL > $i.json    # on each of 5 generators
tappet bench merge *.json
```

The other sizes had a generator for each on-sale. The quiet runs are of `3437a61` (5 and 100 servers), `be004c7` (50) and a first draft of `85daed7` (25). The crowded ones are of
`1e818af` and `a9f5b67`, from before [a slow node gave its groups away](slow-nodes.md). Each generator has seats of its own, so every
key's history is on one clock. The CPU column is the servers' own account. From outside, the hosts charged the median machine 86% of its cores in the quiet run of 5, and 89% in
that of 50. That counts the tunnels and the hosts' own work for the machine; seen from inside, a server's machine was about half busy.

### A hundred servers against five

The same 100 quiet servers and 20 generators ran by turns as one cluster, and as twenty clusters of five, so that both meet the same slow machines.
Each generator ran `tappet bench --on-sales N --seats 300000 --duration 15s --check=false`, otherwise as above. These are write p50 and p99, over all of them:

| N | In all, a second | One cluster of 100 | Twenty clusters of 5 |
|---|---|---|---|
| 1 | 3M | 11 ms, 24 ms | |
| 3 | 9M | 14 ms, 28 ms | |
| 4 | 12M | 18 ms, 45 ms † | 8.3 ms, 24 ms † |
| 4, for 45 s, on `15598d7` | 12M | 22 ms, 86 ms †; 581M operations valid | |
| 5 | 15M | 17 ms, 1,516 ms; 0.4% failed | 9.3 ms, 36 ms |
| 5, on `15598d7` | 15M | 23 ms, 84 ms † | 11 ms, 40 ms |
| 6 | 18M | | 12 ms, 109 ms |

The rest are of `3437a61`. † is over 19 of the 20: one generator's reports were lost, and one small cluster failed to start. In the 45 s run the hosts charged the median
machine 90% of its cores, and the slowest write took 2.8 s. The shares in the first table come from straight lines between the runs of 15 s, of both commits; the one longer run was worse.

**What stops it** is that each client talks to every server. That is 100 thin streams in place of five thick ones, three or four times the packets, and a wait in the client to keep them that few.
The slowest machines do the rest. [journal/scale.md](scale.md) has the evidence.

### Losing a zone

The five quiet servers were in zones of two, two and one, with round trips set to 2 ms between zones (which added little: that was already the least there), and the generator in the smallest. After 34 s of the peak
(`--duration 70s`, commit `3437a61`), a zone of two was cut off from everything, silently. No request failed, and the history of 14.8M operations was valid. Each second's
write p99 was 8.5 to 14 ms before, 811 ms in that second, and 9.3 to 35 ms on the three that were left.

### A thousand nodes

We asked twice for 1,000 machines, and could not have them. So these are **ten or twenty nodes on each server**, in three zones, with 2,000 groups.
That tests the map, gossip and the clients at full size. It does not test a network of 1,000 machines, and a machine's nodes share each failure.

```sh
URL=$(tappet init --groups 2000 s{0..49}:{7001..7020} | tail -1)
tappet bench --rate 12500 --seats 500000 --duration 125s --part $i --parts 5 --start-at $t --connections 1 --json $URL    # three with --driver rueidis
```

In turn: one node was frozen for 9 s; wall clocks were stepped by up to 0.5 s, and one or two machines' by an hour;
every machine delayed its packets by 2 to 4 ms and lost 1% of them, until the end; one zone was split from the others for 25 s, with the
clients reaching both sides; and one machine was destroyed. The runs on 100 machines had 20 generators, with `--on-sales 10 --rate 5000 --seats 200000`.

| | `1e818af` | `a9f5b67` | `15598d7` | `be004c7` |
|---|---|---|---|---|
| Machines | 100 crowded | 100 crowded | 100 quiet | 50 quiet |
| From starting the processes until all are ready | 6 s | 8 s | 6 s | 12 s |
| An idle node's share of a core, by the kernel: median, most | 3.0%, 6.8% | 3.9%, 6.6% | 3.3%, 5.8% | 1.8%, 2.4% |
| From the freeze until other nodes' `CLUSTER SLOTS` name the new leaders | 1.06 s | 1.73 s, by clocks 0.5 s off | 0.87 s | 0.81 s |
| Requests of the Go client that failed | **651** of 6.25M | none | not known | none of 0.65M |
| Its write p99, and the slowest | 230 ms, over 5 s | 229 ms, 2.4 s | not known | 144 ms, 1.7 s |
| Requests of rueidis that failed | | | not known | **1,913** of 0.92M |
| Histories | valid | valid | 19 valid, **one not known** | valid |

The 651 were a bug in the Go client, since [mended](routes.md). `tappet node remove` of a destroyed node took 18 s in the first run.

**The third run's reports were lost;** only the generators' exit statuses remain. Nineteen passed, and the one with rueidis failed. The fourth run was made to find out why. There one of three with rueidis
failed too, as it could not read the seats of the destroyed machine back in time; its history was valid. We take the third's to have been the same, but cannot show it.

**rueidis misses the 5 s at this size.** It waits for a random time of up to 30 s before it asks for new routes, and a silent node cannot redirect it. Our driver made that worse by
dropping its dial timeout, which `8b09822` mended; it has not been run at this size since. Two of the three also failed about 1% of their requests for 12 s of the split, and we do not know why.
No other stock client has been tried at this size.

On 25 machines of one core (`89a5ea6`), the same faults failed none of the Go client's 480,000 requests, and the history was valid.

## On one machine

A virtual machine of 32 cores, on loopback, with one disk for all nodes and nothing else running. Every run is at the peak, with a valid history.

**Growing.** Five nodes carry `tappet bench URL`, and ten more are started with `--join`. No request failed, and the worst second's p99 was 28, 15 and 48 ms
on `8b09822`, alternating with 22, 28 and 31 ms on `27c2f22`. While other work overloaded the machine, earlier runs lost none either, but had 88 and 120 ms.

**Sizes.** `tappet bench --nodes 25 --groups 300 --duration 20s --connections 1`, and so on, at `3343a38`:

| Nodes | Answered a second | Write p99 | Worst second's p99 | Server CPU a request |
|---|---|---|---|---|
| 5 | 150,000 | 7.0 ms | 9.4 ms | 35 µs |
| 25 | 150,000 | 8.2 ms | 11 ms | 105 µs |
| 100 | 67,000: the nodes left the generator no CPU | never | never | 360 µs |
| 100, kept off four cores by a `--binary` that runs `taskset -c 4-31` | 150,000 | 151 ms | 434 ms | 163 µs |
