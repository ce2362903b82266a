# The backend load on real machines

## The questions

On one machine, all nodes share a disk, and a round trip costs next to nothing. So these cannot be answered there.

1. With a disk and a network for each node, does the capacity grow in step from 5 to 15 to 45 nodes? The target is 85% of linear. Forty-five nodes of four cores need 180 cores, and our machine has 32.
2. Is Tappet still twice as fast as Valkey Cluster on five such machines? Valkey waits for no replica, so a real round trip should favour it.
3. Across three sites with real delays, does the loss of one lose nothing, and is service back within 5 s? Does a standby 80 ms away stay within a second?
4. Is the peak served on 40,000 connections? A process on our machine may open only 20,000 files, so that needs several generators.

We begin with five servers and their generators, and add machines only for the first question.

## The machines

Servers were virtual machines of eight cores (AMD EPYC), each with a disk of its own, which synced 16 KiB in 1.4 to 1.8 ms. The store was kept to four of the cores.
There were four generators for every five servers, of five or eight cores. Everything used TLS and a login. Each run had 10,000 connections for every five servers, and lasted 10 s.

**Their network is a tunnel, which one thread of each machine runs.** That thread was 79 to 96% busy when a server answered 44,000 requests a second, and the store then used two of its four cores.
An idle round trip takes 2 ms, and a loaded one 8 to 16. The hosts also took 0.1 to 1.4 cores from the average server, and up to 4.7 from the worst.
So no run of either system was within 10 ms, and we compare what was answered when more was offered than could be.

```sh
tappet bench backend --json --seed $i --rate $share --connections 2500 --trains $trains --railways $railways \
  --duration 10s --start-at $t --login secrets/logins/app $URL > $i.json   # on each generator
tappet bench merge *.json
```

## Beside Valkey, on five servers

The 45 servers ran as nine clusters of five at once, first of Tappet (`1bad7c6d` or just before) and then of Valkey 9.1. Valkey had three I/O threads and two replicas, and synced every write.
The load was the usual one, with one railway. A cluster is left out if one of its generators started late. Every history was valid.

| | Offered a second | Answered, over the clusters | Write p50, ms | Write p99 of each cluster, ms |
|---|--:|--:|--:|---|
| Tappet | 120,000 | all | 15 to 21 | 40, 44, 73, 73, 76, 77, 121, 136 |
| | 160,000 | all | 18 to 28 | 44, 55, 57, 60, 76, 130, 276, 410 |
| | 200,000 | 185,000 to all | 21 to 31 | 52, 68, 141, 524, 831, 1,745, and two that failed 1% and 7% |
| Valkey | 80,000 | all | 13 to 26 | 30, 36, 47, 51, 51, 59, 64, 137, 418 |
| | 110,000 | all | 17 to 28 | 43, 57, 72, 80, 90, 93, 125, 918 |
| | 140,000 | 131,000 to 138,000 | 26 to 125 | all over 800 |

In a first pair of runs on one cluster, Tappet answered 236,000 of 250,000, and Valkey 144,000 of 150,000.
So Tappet serves **1.5 to 1.6 times** as much here, and the target of twice is missed. Tappet was held back by the tunnel, with half of its cores idle.

## From 5 to 45 servers

The same 45 servers ran as one cluster, then as three, and then as nine, so each size met the same slow machines. There were four railways of 50 trains for every five servers. Each is one run, and every history was valid.

| Offered a second, in all | Nine clusters of 5 answered | Three of 15 | One of 45 |
|--:|--:|--:|--:|
| 1,080,000 | | 1,077,000 | 1,046,000, with one generator of 36 missing |
| 1,440,000 | 1,424,000 | 1,429,000 | 1,394,000 |
| 1,800,000 | 1,764,000 | 1,762,000 | 1,492,000 |
| 2,160,000 | 2,061,000 | | |
| The write p50 at 1,440,000 | 18 to 28 ms | 28 to 32 ms | 59 ms |
| The store's cores at 1,440,000, for each server | 1.5 to 1.7 | 1.6 to 1.7 | 1.8 |

Fifteen servers did at least 85% of what three fives did at their most. **Forty-five did 72%, so they miss the target.** The store's CPU for a request grew by only a tenth.
The time goes to the network. These are means in ms for a write, from the nodes' own account:

| | Reaching the engine | Running | Waiting for a majority | Applying, and the way back | Outside the node (p50) |
|---|--:|--:|--:|--:|--:|
| 5 servers at 200,000 | 1.7 | 1.1 | 11.2 | 2.4 | about 10 |
| 45 servers at 1,080,000 | 1.5 | 1.0 | 20.2 | 2.6 | about 23 |

A sync took 2 ms of that wait, and a read, which needs none, waited 9.0 and 16.8 ms. So a round trip within a cell took twice as long at a lower load, though a node has the same four peers.
We suppose that a tunnel pays for each machine that it talks to, and a server of the large cluster talks to 36 generators. We did not measure that.

**Why the last were last.** At 1,440,000, 14 of the 45 nodes had answers that took over half a second, and most others had none over 140 ms.
Five of the 14 had 0.6 to 2.1 cores stolen. Several others began with 41,000 to 55,000 requests a second, beside nodes with 25,000.
A node gives groups away only once half of its own CPU is busy, and these were full at about that point, because their tunnels were. A node cannot see a queue that is outside its process.

## Two wrong ways to load a large cluster

Each of these cost us a run of 45 servers, and looked at first like a fault of the store.

- **Every generator had the same popular train.** Their keys differ, but their tags do not, so one slot got a sixth of a million requests a second. The cluster answered 830,000 of 1,080,000.
- **Every generator had popular trains of its own.** Its 2,500 connections are spread evenly, so it had 56 to the node of its busiest train. At 30 ms each, those carry 1,900 requests a second, and that train wanted 7,200. The cluster answered 960,000 of 1,440,000.

`--railways` avoids both: every generator sends to all the railways, and each has popular trains of its own.

In two of three starts of the large cluster, the generators' first bookings timed out, about 15 s after `init` and just as 90,000 TLS connections were opened. The next try, 30 s later, worked. We have not traced that.

## 40,000 connections

On five servers at 150,000 a second, with one generator of the four missing, the write p99 was 1.8 s and 0.4% failed. The first ten seconds were the worst, and the best had 39 ms. At 200,000 the cluster answered 145,000.
The store used 1.7 and 2.1 cores. We suppose that the tunnel filled sooner, since a connection that is seldom used sends a bare acknowledgement for each packet. So these machines cannot answer the fourth question.

## Losing a site

Five servers stood in three sites as 2, 2 and 1, with round trips of 10, 20 and 30 ms. The generators stayed at the first site's distance. A site's servers were cut off from everything for 12 s, first those of one large site and then those of the other.
The build was `35fc1c49`, with `--timeout 5s --read-timeout 500ms`. The hosts took 1.6 to 1.8 cores from the average server, and about 3.8 from the worst.

| Offered a second | Connections | Result |
|--:|--:|---|
| 50,000 | 16,000 | **The history of 3.1M operations was valid.** Of 3M requests, 1,975 were under way on the lost nodes and got no answer, all within 2 s of a cut. No answered read took over 1.7 s. With two nodes gone the median write took 47 to 370 ms, against 25. |
| 90,000 | 12,000 | The three survivors answered, but 2 to 4 s late until the site was back, and 7% of all requests failed. The run had begun to fall behind 7 s before the first cut. Our script stopped the servers before the check had ended, so there is no verdict. |
| 120,000 | 40,000 | This was the first try, on an older build with no read timeout. 11% failed, and again there is no verdict. |

So service is back within 2 s and nothing was lost, but only at a quarter of what five of these machines can answer. A majority of three needs every survivor, so each write then waits for the most distant and the most starved of them.
That doubles a request's time, and a pool of fixed size carries half as much. The store used about one core throughout. We did not separate the pools' part from the tunnel's.

## A standby 80 ms away

A second cluster of five followed the first, which served 150,000 requests a second. Runs of 15 s with and without it took turns, on `35fc1c49`. Every history was valid.

| | First pair | Second | Third |
|---|--:|--:|--:|
| The lag, read once a second, in s | 0.28 to 0.72 | 0.25 to 0.67 | 0.49 to 1.02 |
| Write p50 with the standby, ms | 12.7 | 14.1 | 16.6 |
| Without | 14.6 | 14.3 | 15.6 |
| Write p99 with the standby, ms | 34 | 89 | 3% failed |
| Without | 403 | 40 | 48 |

The lag was under a second in 44 of 45 readings. The p99 varied far too much to show a cost of 1 ms, since one server had 3.7 to 4.1 cores stolen in every run. We did not trace the third run's failures, and cannot rule the standby out as their cause.
