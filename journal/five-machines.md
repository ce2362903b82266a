# Tappet and Redis Cluster on five separate machines

## The question

On one machine Tappet holds 2.5 times Redis Cluster's load at a write p99 of 10 ms. There all 25 Redis processes share one disk, and a round trip costs next to nothing.
The first favours Tappet, which syncs one log for each node. So does the second, because Tappet waits for a majority and Redis does not.
Is the lead still there when each node has its own disk, and a network lies between them? One machine cannot answer that.
The smallest cluster that can is five servers, and enough generators that they are not the limit.

## Method

Five servers and three generators were virtual machines of eight cores (AMD EPYC), each with a disk of its own. On a server, the store was kept to five cores, which left three for the tunnel that is these machines' network.
Tappet was `f77af4e8` with default settings. Redis 8.8 had the five shards of five copies that `compare capacity` gives it, with each copy of a shard on another machine. It synced every write and waited for no copy.

The two ran by turns, three times each, on a new cluster each time. Every rate ran for 10 s on 2M new seats, and the seats of the earlier rates stayed.

```sh
tappet bench --driver lean --connections 2 --clients 200000 --rate $rate --warmup 1s --duration 10s \
  --sample 0.01 --check-afterwards --parts 3 --part $i --start-at $t --json $URL > $i.json   # on each generator
tappet bench merge ?.json
```

**The hosts were crowded, and we could not choose them.** A `PING` to an idle server took 3 to 5 ms, and a synced write of 16 KiB took 1.4 to 3.2 ms.
The generators reported 21 to 80% of steal time.

## Figures

| Offered a second | Tappet: answered; write p50 and p99 in ms | Redis: the same |
|---|---|---|
| 150,000 | all; 12, 32 | all; 7.0, 22 |
| | no result, as one generator's preload was late | all; 7.7, 23 |
| | all; 13, 39 | all; 8.5, 95 |
| 500,000 | all; 13, 60 | all; 13, 128 |
| | all; 17, 42 | all; 9.1, 126 |
| 1M | 0.998M; 19, 262 | 0.90M; 217, 4,588 |
| | 0.994M; 21, 313 | 0.99M; 27, 725 |
| | 0.998M; 22, 65 | 0.47M; 34% failed |
| 1.5M | 1.29M; 934, 2,982 | 0.96M; 7% failed |
| 2M | 1.90M; 963, 1,786 | 0.88M; 39% failed |
| | 1.85M; 721, 1,573 | 1.00M; 29% failed |
| | 1.91M; 218, 1,163 | 0.45M; 71% failed |
| 2.5M | 1.96M; 1,516, 3,342 | 0.54M; 72% failed |

A request fails if it has no answer in 5 s. None of Tappet's did. Every sampled history was valid, but for that of Redis's second run at 2M, where one generator ran out of time before its check.
In a first try from a single generator, for 5 s, Tappet had a p99 of 115 ms at 1.5M, and that generator could not offer 2M.

## What they show

- **Neither system was within 10 ms at any load,** so these machines give no capacity in the sense of the target.
- **Tappet answered about twice as many requests when both were overloaded:** 1.85 to 1.96M a second against at most 1.0M. So the lead is not only the shared disk's doing.
- **At light load Redis answers sooner,** by about one round trip, because it waits for no other machine. At 500,000 and at 1M, Tappet's p99 was under half of Redis's in every pair.
- Redis's servers spent about five times as long waiting for their disks as Tappet's, in the one pair for which we kept the counters. On disks that sync in tens of microseconds, Redis would lose much less.

We had guessed that Redis would win here, expecting syncs of under a millisecond. The virtual disks may still share hardware, which cannot be seen from inside.
