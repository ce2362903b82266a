# Testing and measuring journeys

[Lending](lending.md) is the protocol. This page is about the checker, the loads and the Go client. One package, `lab/journeys`, draws the calls for both the simulator and torture.

## The checker

A write may say `apart`, which lets its keys vanish one by one. The random histories that are compared with Porcupine include it. Steps of a transaction still have no expiry, since no load needed that.

Ten of the first 1,500 simulated histories were undecided after two minutes. An outage leaves dozens of unanswered holds, and a search that had taken a wrong turn spent them in every way.

| Tried | Result |
|---|---|
| Frugal runs, which take such a write only where an earlier run has stuck | All ten were valid within 10 s. Three of 3,000 stayed undecided, each with over 25 calls in flight |
| Pretending that each call was made just before its answer | It decided one of those three, and was dropped |
| Beginning each write when its leader logged it, which is stricter | It decided two, and all of 3,000 new seeds. The third, with about 38 transfers decided in a burst, got no verdict in 30 s |

So a long run can still meet an undecided history. The audit has met one since.

## The runs

| Run | Result |
|---|---|
| 3,000 seeds from 1000 | Six failed: the three above, two from [B400](bugs/400-a-copy-that-barely-gained.md), and one because the guard of commits saw only the last batch of a turn |
| 3,000 seeds from 10000, after those changes | All passed, with 2,332 backups audited |
| Ten planted bugs, on 12 seeds each | All 120 were caught. With a first scenario three were never caught, so it now holds up the letters during a loan |
| Torture with `--journeys 0.2`, seed 21, and seed 22 with watches and scripts | Every promise was kept, through 90 faults, 2.2M operations and 265 backups |

Two loads that had been eased are at full strength again. The simulator's brief holds go on while it settles, since a machine now counts as recovered without an idle disk; seeds 1 to 520 passed.
Torture lets groups split by themselves. With `--groups 10 --hot-rate 7000`, the hot seat's group gave its other slots away amid 42 faults, and every promise was kept.

## Speed

At first `tappet bench --journeys 0.2 --cores-per-node 4` collapsed in three runs of three on 32 cores: it answered 121,000 of 150,000 a second, where the write p99 without journeys was 5.2 to 5.5 ms.
A node keeps a connection's order by running its requests across slots one at a time on each slot, and the hottest pair of seats outran that.
The Go client needs no such order, so those calls now have a link of their own, which says `CLIENT UNORDERED`. The two changes were not timed apart.
On three cores, with `--nodes 3 --groups 6 --rate 20000 --skew 1.5`, that took the write p99 from 32.5 to 5.3 ms, in one run each.

**Those runs, and torture's load, flatter lending.** The first tags of the two trains fell into one group for 13% of the pairs with 60 groups, 40% with 20, and 83% with 6. The present tags never do.
With them, and `--groups 20 --rate 1000 --seats 1000` on three busy cores, the median hold took 2.7 to 3.0 ms on one train and 4.7 to 5.4 ms on two, which is 1.5 to 1.9 times as long. Each of three runs had 75 journeys.
The peak has not been measured with the present tags.
