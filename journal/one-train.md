# One train, and journeys in a rush

**The problem.** In a rush every customer wants one train, which has one leader. The target is 100,000 attempts a second from 2,000 TLS connections at a p99 of 10 ms, while the p99 of other trains at most doubles.
Some of those customers also want a second train, and [a key that was borrowed again and again](engine-under-a-backend.md#scripts-over-several-groups) served only 230 such requests a second.

## The load

`tappet bench backend --rush` adds one train, with connections of its own. It sells out in a moment, and one request in 1,000 then refunds a sale, so it never stops changing. `--journeys` makes some holds take two trains, in either order.
The checker takes a journey as a hold on each train, and requires that both have the same outcome. The later confirmation and refund are made on each train by itself. No request has a token.

Most runs below had three nodes of four cores, and lasted 4 to 8 s:

```sh
tappet bench backend --nodes 3 --cores-per-node 4 --connections 1500 --trains 1000 --rate 20e3 --rush 0,100e3
```

**The host was shared, and its speed drifted.** The generator does the same work for each request, and at one rate it took from 13 to 20 µs. Compare only runs that took turns.

## Attempts that lose

At first the target was met once in two runs, on the host at its fastest. The rush had a p99 of 8.1 and 19 ms, and other writes 5.5 and 9.5, against 3.0 with no rush. The most that one train took was 159,000 a second. Half an hour later the same load stopped at about 100,000.

In the better run, a request cost the leader 11 µs in its client loops and 7 in its engine. The script was 3.7 of those, and its profile was flat: no function had over about 3%. So we gave up making it much cheaper.
We only stopped prefetching its keys, which had been a twelfth of the engine's loop. We did not time that change by itself.

**Trials.** A script that writes nothing is a read, and reads need no order. So a leader whose scripts seldom write [tries them on its committed state](../spec/trials.md), on all its threads, and runs again only those that would write.
We first meant to let threads read through the overlay, since a train's counts have an uncommitted change for half of the time. But the overlay has caches and orders its changes lazily, so that needs locks or copies.
It is not needed either: a loser may come before a write that has not been answered. That also frees it from waiting for the disk.

| Runs that took turns | Without trials | With them |
|---|---|---|
| One node of 8 cores, 100,000 a second: the rush's p99, ms | 7.4, 4.6 | 2.6, 3.4 |
| The p99 of other writes, which was 2.5 to 4.3 with no rush | 8.6, 5.6 | 73, 5.4 |
| The same, at 140,000: the rush's p99 | 918, 1,044 | 3.2, and 202 with 7% of steal time |
| The most answers a second, with 10,000 for other trains | 119,000, 120,000 | 150,000, 147,000 |
| Three nodes of 4 cores, host slow, 100,000: the rush's p99 | 71 | 311 |
| The most answers a second, with 20,000 for other trains | 120,000 | 131,000 |
| Five nodes of 4 cores on a slower machine, 100,000 offered: answers a second, with 30,000 for other trains | 100,000, 107,000, 106,000 | 98,000, 120,000, 111,000 |
| The p99 of other writes there, which was 3.7 to 4.2 with no rush | 26, 24, 27 | 13, 12, 13 |

In the run with 73 ms, and in the next at 140,000, some writes of both kinds took 100 ms or more while the losers did not. That looks like a stall of the shared disk, but we did not trace it.

**So the target is shown on 8 cores, and not on 4.** There the two client loops fill first: they took 1.7 cores of the node's 3.0, and a request waited 11 ms to be taken in.
In two profiles, a trial cost about a third more CPU than a run in a draft. We suppose that this is because the committed view does not remember its last key, and because the threads share the script's record of its times.
Once a node is overloaded it answers up to a tenth fewer, as its requests then pass through the pacer's lanes.

A last run on three nodes had 11 to 17% of steal time, and says little: the rush's p99 was 15 ms at 60,000 a second, and 381 at 80,000.
One Valkey 9.1 on four cores, with no TLS, three I/O threads and `appendfsync always`, answered 47,000 a second when it was offered the rush of 100,000. That was a single run, just before that one, and we did not look for its limit.

Attempts that have a token, that a forwarder has joined, or whose group has lent any key still run on one thread.

## Journeys

Each step adds to the one above. These runs had a rush of 20,000 a second, and a tenth of all holds were journeys, so about 2,000 a second wanted the sold-out train. The first two rows had 30,000 other requests a second, and the rest 20,000.

| | The train's own requests: p50 and p99, ms | Its journeys | Failed |
|---|---|---|--:|
| Before | 729, 1,188 | over half got no answer | 6,083 |
| Convoys, and Lends go after a key's own requests | 93, 598 | 655, no answer | 474 |
| Lingering for 10 ms, and a script that names a lent key waits without running | 8.2, 26 | 31, 299 | 0 |
| A borrowed collection is built as a tree | 6.9, 22 | 25, 228 | 0 |
| Lingering for twice the usual time of the key's loans | 6.4, 16 | 21, 194 | 0 |

Two more runs of the last row had 22 and 12% of steal time. They gave 16 and 34, and 17 and 40, and the journeys had a p99 of 614 and 635.

**Convoys** ([L23 to L25](../spec/lending.md)). The requests of one home that want the same key send one Lend, and run one after another on one copy. The lender sees one transaction, so no letter or entry has a new form, and a node of release 1.1 can lend to a convoy.
We ran a script that adds one to three keys of three slots, through a plain address, with three nodes on four cores. The builds took turns.

| Requests a second | Before | After |
|---|---|---|
| 16 connections | 248, 272, with medians of 66 and 59 ms | 1,975, 1,259, with medians of 6.6 and 11 |
| 200 connections | stopped before it gave a figure | 11,050, 8,123 |

**Our wrong guess was that convoys would be enough.** When the sold-out train came first, it was the home, and each journey borrowed another train, so there was nothing to share. By the time that it had its loan, its own train had been lent to an older request.
It gave its loan back, and did so again and again until it was the oldest. **Lingering** lets it wait for that one loan instead.
A fixed 10 ms worked, but only a tick could end it, and a log of every loan showed cycles of three homes that stalled the train for 30 ms. The limit now follows the key's own loans, and has a timer.

**The copy.** A sold-out train has 3,000 elements, and each went through the overlay. That was an eighth of a home's loop. They come in order, so a tree is now built from them without any search.

## What stands in the way

**A train that 19 other groups want is lent all the time.** A loan took 5.2 ms at the median, which is two commits and two letters. The train's own requests wait for one loan, and so their p99 is 16 ms.
A journey that names the train second waits for all the homes in turn, up to twice, which is the 194 ms. With a rush of 50,000 a second and 5,000 journeys, the node was overloaded: its own requests took 118 ms, and 5,293 requests failed.

| What else we weighed | Why we did not build it |
|---|---|
| Run a journey at its busiest train, which then is never lent | This is the cure. But commands, scripts and users' rights would have to travel between groups, and a token's record lives at the first key. A client gets the same by naming that train first. |
| Peek first, and borrow only to write | The train's counts change so often that the second look would mostly fail, and 20 homes would each copy the train every few milliseconds. |
| Let the train rest between loans | That halves its own median, but not its p99, and doubles the wait of every journey. |
| Borrow single elements | A script shows which it needs only as it runs, so each would cost a round. |

Keys with feeds join no convoy, since a feed would show all of it as one step.
