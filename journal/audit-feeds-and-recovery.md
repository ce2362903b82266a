# The audit of feeds, databases, channels, growth and recovery

A model that wrote none of the store made this audit, and all its verdicts are model-made. No person or outside firm has reviewed it.
The promises are numbered in [audit/promises.md](../audit/promises.md). The changes to tests have [a review of their own](review-of-changed-tests.md#the-changes-since-e235098a).

**No run lost data or gave a wrong answer.** One found a crash, which is fixed (B350), and one a fault of the import, which is open (B351).

## Method

The four tools of [the last audit](audit-new-features.md#method) ran again on fresh seeds, since replication has changed: a steady leader commits without the Raft library, and the log's memory is reused.
The new cases were written from the manual alone. Their clients use the proxy, plain addresses and cluster addresses, and each runs beside the old load on strings.

- **Feeds.** Every write begins by setting a seat to its own id, so the feed gives the order of them all. It must have each acknowledged write once, no refused one, and respect real time.
  Its old values must be those that callers were told, and its ids must count up by one. Every view of the seats that was taken with an id must be what the feed says up to there.
  A follower, and the file of a `tappet changes` that is killed every few seconds, must have the same entries.
- **Numbered databases.** Six of them use the same keys with no tag. Redis replays each one's transactions and scripts, and every reply must match, `DBSIZE` included.
- **Channels.** Messages are numbered. None may come twice, out of order, or from a script that failed. While no leader changes, all must come.
- **Recovery** loses three nodes of five when the other two have every write, so that the whole record must still hold.
- **An import** runs while nodes fail, and every key is then compared with its source.

As a control, a disk was rolled back together with its witness. The checks of strings, feeds and databases all failed, and `tappet changes` exited and named the gap. The check of channels has had no control.

Three of the new cases were wrong at first, and were mended before they counted. One gave `ONCE` the wrong key. In one, the audit's own relay turned away the nodes that had been given up.
One expected `top` to name a client that was not the busiest.

## The runs

All ran on part of one shared machine, whose load average was between 40 and 160. The figures are operations that were checked.
`cf166493` has the fix of B350, the last changes to the log and to snapshots, and the fixes of the close readings.

| Run | `9fffc788` | `cf166493` |
|---|---|---|
| audit, cases that held | 13 of 14 | 22 of 23 |
| In those: strings | 716,901 | 1,264,980 |
| Replies compared with Redis | 303,902 | 381,486 |
| Checks on feeds; on the file of `tappet changes` | 1,022,026; 295,757 | 1,306,854; 386,154 |
| Messages | 236,674 | 312,884 |
| Increments in the floods | 11,958,730 | 15,486,272 |
| Second auditor; with leases | 1,381,311; 1,197,894 | 1,453,879; 1,159,044 |
| Second auditor, with TLS and wrong clocks | not run | 1,023,939 |
| Torture, at 50,000 or 60,000 requests a second | 3,671,518 | 5,003,462 |
| Torture, through the proxy; with leases | 786,078; 1,171,213 | 747,948; 1,182,687 |
| Torture at the peak: 2M seats, 150,000 requests a second, 9 faults | not run | 15,544,763. All were answered, and no group went longer than 773 ms without a write |
| Seeds of the simulator | 48,089, from 7320000000; one failed | 45,814, from 7330000000; none failed |

Before those, `429bf706` passed 53,199 seeds from 7310000000, which makes 147,102 in all. The audit's long parts (*plain*, *growth* and *recovery*) and most of its older cases were not run.

## What failed

| Failure | Verdict |
|---|---|
| A wiped node crashed whenever a subscriber reached it before it had joined | Real, and fixed: [B350](bugs/350-a-subscriber-before-the-cluster.md). The case then held |
| An import that was run again after outages listed keys that expire as conflicts. Every value was right | Real, and open: [B351](bugs/351-an-import-after-an-outage.md) |
| Seed 7320039672 missed the 5 s, and does on `cf166493` too | By its story it is [B126](bugs/126-disowned-and-not-told.md), which is known: a node moved and went back, and its group had no majority without it |
| On `429bf706`, one of 38,770 requests through the proxy took 2.02 s | Probably the machine's. Five cores carried three clusters then, at a load average of over 100. None of 960,000 later ones was late |

The second auditor saw go-redis reorder 7 of about 21,000 pipelines at the cluster addresses, as the manual warns.

## Each promise

*Held* means that these runs tried it and found no breach but those above. An open [known issue](../docs/known-issues.md) breaks its promise even if no run met it.

| Result | Promises |
|---|---|
| Held | P1 to P6, P10 to P13, P15 to P19, P22, P24, P25, P27 to P32, P43, P44, P47, P49, P54, P55, P57, P58, P69, P71, P83 to P85, P88, P92 to P94, P99, P103, P107 |
| Broken | P7, in one seed (B126); P113, in running it again (B351) |
| Partly checked, as in the last audit or less | P14, P20, P23, P26, P38, P39, P41, P45, P46, P60, P73, P76, P81, P89 to P91, P95 to P98, P100 |
| Unchecked this time | P8, P9, P21, P33 to P37, P40, P42, P48, P50 to P53, P56, P59, P61 to P68, P70, P72, P74, P75, P77 to P80, P82, P86, P87, P101, P102, P112, P115, P116 |

The other new promises were partly checked:

| Promise | What was left out |
|---|---|
| P104 | A full node, and thousands of expiries at once |
| P105 | Trimming, and a restore |
| P106 | Feeds that are declared later, and every gap but the control's |
| P108 | That a subscription still delivers after a failover, slow subscribers, and shard channels |
| P109 | Backups, blocking commands and scans |
| P110 | Splits for size or load, moves between cells for those reasons, and the switch |
| P111 | Survivors that are behind, groups with no survivor, and an interrupted run |
| P113 | A source that changes or is a cluster, and consumer groups |
| P114 | Slow commands, roles, and clients behind a proxy |

## After the last fix

The auditing model's script ran once more on `67a8455b`, with the fresh seed 1799418260, on 30 cores. Everything held.

| Run | Size |
|---|---|
| 14 cases of P81, P94, P97, P103, P110, P111 and P113 | 17.2M operations |
| The second auditor, with and without leases | 90 s and 60 s |
| Torture: heavy, through the proxy, and with leases | 8.7M operations, all valid. No group went longer than 1.7 s without a write. One of the proxy run's four faults did not bite |
| The simulator | 12,000 seeds |
