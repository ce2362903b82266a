# Runs of torture before release 1.0

[docs/torture.md](../docs/torture.md) says what a run checks.

## An hour at the peak

Each hour is twelve runs of five minutes, each on an 8-core virtual machine that holds the nodes and the load:

```
tappet torture --seed N --duration 5m --seats 2000000 --rate 150000
```

Of each twelve, two add `--party 4` (N mod 6 = 3), two `--nodes 7` (5) and two `-- --leases` (1).

| Commit | Seeds | Faults | Operations checked | Verdicts | Promises broken | Longest outage of a group |
|---|---|---|---|---|---|---|
| 4930585 | 100 to 111 | 806 | 593 million | 12 valid | none, but the probe for stale reads was still [too weak](torture.md#passing-at-once-was-no-comfort) | 3.6 s |
| 7f38e97 | 300 to 311 | 809 | 585 million | 12 valid | one: in seed 308 a slow disk led on too long ([since fixed](bugs.md)) | 4.1 s |
| **f3b2526** | 300 to 311 | 789 | 595 million | **12 valid** | **none** | 4.2 s |

In the last hour, 412,000 requests to cut-off nodes were all refused within 2.3 s, 113,000 holds were watched to their
end, and with no fault in force none ended more than 52 ms late.

**It also shows a regression.** 3.6% of its requests failed, against 0.2% in the hour before. Three quarters of them
fell in episodes with `delay`, when peers' messages take up to 50 ms. No promise covers that, and no answer was wrong.
The cause was two limits against overload that took a slow network for it. They have [since been raised](overload.md);
the hour has not been repeated, but three minutes were (2f5ed98, `--seed 300 --duration 3m`, on a busy machine): every promise
was kept, 0.6% of the requests failed, and the longest outage of a group was 4.6 s.

Between the first two, on 1264685, seeds 201, 202, 204 and 205 passed. Seed 203 ended early, with a valid history, because
the harness had chosen a port that the kernel gave away; the rest were stopped for a newer build before their verdicts.

**Those outages have since been cut.** The longest followed whole restarts, and were nearly all the replay of a long log.
The others were split votes, with two nodes out on a bad network. [The journal](recovery.md) has the evidence.
The same three minutes, with the nodes and the load held to 8 cores:

```
taskset -c 0-7 tappet torture --seed 300 --duration 3m --seats 2000000 --rate 150000
```

| Commit | Faults | Verdict | Promises broken | Longest outage of a group |
|---|---|---|---|---|
| 0fe74c3, with added logging | 21, and then it stopped | valid | one: a majority did not serve within 5 s | 6.0 s |
| **1d874aa** | 43 | valid | none | **2.1 s** |

That is one run each. One between them, before the elections were mended, had 3.1 s. The hour has not been repeated.

After the changes to gossip, [the auditor](audit-after-the-fixes.md) made one run of five minutes, with a seed drawn at random:

```
taskset -c 0-7 tappet torture --seed 15660 --duration 5m --seats 2000000 --rate 150000
```

| Commit | Faults | Operations checked | Verdict | Promises broken | Requests failed | Longest outage of a group |
|---|---|---|---|---|---|---|
| **1e818af** | 74, and all bit | 50.0 million | valid | none | 0.2% | **2.3 s** |

It drew power cuts, a whole restart and one `replace-node`. The slowest of 34,593 refusals by cut-off nodes took 2.2 s. Holds
ended at most 18 ms late with no fault in force, and 4.7 s late during faults.

After a change to which nodes the Go client asks for routes, another model made one run of three minutes, again with a random seed.
After a second such change, so did a third:

```
taskset -c 0-7 tappet torture --seed 12924 --duration 3m --seats 2000000 --rate 150000    # a9f5b67
taskset -c 0-7 tappet torture --seed 18315 --duration 3m --seats 2000000 --rate 150000    # 9028477
```

| Commit | Faults | Operations checked | Verdict | Promises broken | Requests failed | Longest outage of a group |
|---|---|---|---|---|---|---|
| a9f5b67 | 45, and all bit | 32.1 million | valid | none | 0.7% | 2.2 s |
| **9028477** | 38, and all bit | 31.3 million | valid | none | 0.4% | **2.2 s** |

Each drew a split, a crash of the majority and a whole restart. In the first, the slowest of 31,161 refusals took 2.0 s, and holds ended at most
7 ms late with no fault in force, and 4.8 s late during faults. The second also drew power cuts and a `replace-node`; its figures were 2.2 s
of 16,556 refusals, 4 ms and 4.7 s. Torture's clients are given every node's address, so this shows that the changes broke no promise,
but not that a client with fewer addresses [finds the majority](routes.md).

**After nodes began to give groups away for want of CPU, a run with a random seed failed.** An audit and builds ran on other cores meanwhile.

```
taskset -c 0-7 tappet torture --seed 30716 --duration 5m --seats 2000000 --rate 150000
```

| Commit | Faults | Operations checked | Verdict | Promises broken | Requests failed | Longest outage of a group |
|---|---|---|---|---|---|---|
| **be004c7** | 15, and then it stopped | 24.7 million | valid | **one: a node led nothing a minute after its fault** | 0.1% | 1.9 s |

A node that was copying its groups after damage to its disk took itself to be short of CPU, and the cluster was not whole for 32 s. It was then
cut off for 3 s, and led nothing for the next minute, most likely because catching up again doubled its rest. The run ended before any power cut or whole restart.

With `88f1168`, only a node that had given a group away rested, and always for 30 s. The same command was then run on that commit and on `f0ce61f`,
and another seed was drawn at random between them, and one more for `3aa1efe`. The first run had tests and small clusters beside it, and the others the whole audit.

| Commit | Seed | Faults | Operations checked | Verdict | Promises broken | Requests failed | Longest outage of a group |
|---|---|---|---|---|---|---|---|
| 88f1168 | 30716 | 72, and all bit | 49.5 million | valid | none | 0.2% | 2.3 s |
| edc424f | 18678, on cores 24 to 31 | 63, and 62 bit | 49.4 million | valid | none | 0.3% | 2.3 s |
| f0ce61f | 30716 | 75, and all bit | 49.7 million | valid | none | 0.3% | 2.4 s |
| **3aa1efe** | 28099, on cores 24 to 31 | 68, and all bit | 49.1 million | valid | none | 0.2% | **3.1 s** |

The cluster was always whole again within 5.8 s of an episode's end. Holds ended at most 32 ms late with no fault in force, and 5.4 s late during faults.
A run of 18678 on 88f1168 was stopped in its first seconds, for the newer store.

## Nine and fourteen nodes

Nine nodes are one cell, in which no node has every group, and fourteen are two. Each `replace-node` joins a node, moves groups
on to it, and removes another, with a crash during each move. So nine become two cells and then one again, and fourteen
become three and then two. These ran on 1d874aa, on a busy machine: the first two on 7 cores each, and the others on 14.

```
tappet torture --nodes 9  --seed 19 --duration 4m --seats 500000 --rate 50000
tappet torture --nodes 14 --seed 24 --duration 4m --seats 500000 --rate 50000
F=replace-node,interrupted-rejoin,wipe,split,delay,drops
tappet torture --nodes 9  --seed 9  --duration 3m --seats 2000000 --rate 150000 --faults $F
tappet torture --nodes 14 --seed 14 --duration 3m --seats 2000000 --rate 150000 --faults $F
```

| Nodes | Drawn from | Faults | Nodes replaced | Operations checked | Requests failed | Longest outage of a group |
|---|---|---|---|---|---|---|
| 9 | all faults | 56 | 1 | 13.2 million | 0.5% | 2.3 s |
| 14 | all faults | 61 | 1 | 13.9 million | 0.1% | 2.5 s |
| 9 | `$F`, at the peak | 32 | 3 | 32.4 million | none | 1.5 s |
| 14 | `$F`, at the peak | 28 | 3 | 31.7 million | none | 1.8 s |

**Every fault bit, every promise that was tested was kept, and every history is valid.**

## Five machines

Five 8-core virtual machines each ran `tappet serve`, 1 ms apart, and a sixth ran the peak for 170 s:
`tappet bench ADDR... --duration 170s`. The faults were the host's, not Tappet's own hooks. A power loss dropped every
unsynced write, and the witness was deleted before each start.

| Fault | Slowest request, on bc434e7 | On f3b2526 |
|---|---|---|
| Two machines lose power, for 8 s | no second fell below 140,000 answers | 0.76 s |
| All five lose power, for about 1.3 s | 4.2 s | 4.0 s |
| Two are split from three, for 15 s | 0.84 s | 0.87 s |
| One can hear but not be heard, for 12 s | 0.89 s | 0.76 s |
| Two pairs reach each other only through the fifth, for 12 s | no second fell below 140,000 answers | the same |
| Two are split from the rest and from the clients, for 11 s | 0.85 s | 0.92 s |
| During that split, all five lose power, for about 1.6 s | 96 requests reached the 5 s timeout | 55,007 failed |

**Both histories, of 29.8 million operations each, with every seat read back at the end, are valid: nothing
acknowledged was lost.** No request failed but in the last row. In each of the three splits that left a minority, each
of its nodes was sent 600 reads and writes directly, served none, and answered all within 2.1 s.

After a loss of all five, full service was back 2 to 3 s after the processes started, except in the last row on
f3b2526. There the first groups served after about 3 s, and the rest in the second that ended 5.2 s after the start,
most likely near its beginning. That was too close to the 5 s limit. On one machine the same faults took 4.2 s, of which 3.6 went
to reading and replaying the log, and [now take 2.1 s](recovery.md).

The power losses were repeated on `3437a61`, with machines of 4 cores 2 ms apart (`--duration 130s`). No request failed, and the history of 23.8 million operations is valid.
The slowest request took 0.78 s when two lost power, 2.5 s when all five did for a second, and 3.8 s when all five did during a split.
