# An independent check of the standby, the archive and resent writes

A model that had written none of the code tried the crossings that [the last check](check-of-checkpoints-and-trials.md) and [the last test of the standby](breaking-the-standby.md) had left out. It added P149 and P150 to [the promises](../audit/promises.md).
Up to two pairs of sites shared six cores with their clients, so the loads were light unless a rate is given. Each site had three nodes, and a relay delayed the link between them by 40 ms each way.

## What it found

| Bug | How it was found |
|---|---|
| [B2360](bugs/2360-a-new-standby-served-its-pairs-clients.md): a new standby served its pair's clients for a moment. | A lost standby was founded again at the same addresses, under load. |
| [B2361](bugs/2361-a-checkpoint-cut-the-list-short.md): the list of lost writes was often incomplete. | The primary was killed with enough load to have checkpoints. |
| [B2362](bugs/2362-an-original-arrives-after-a-cut.md): a write runs twice if its original arrives long after its copy. It is open. | See [below](#writes-that-are-resent). |
| [B2363](bugs/2363-a-stop-settled-lost-replies.md): a node that stops settled writes whose replies were lost. | The same. |
| [B2364](bugs/2364-a-late-reply-ended-a-doubt.md): part of a pipeline ran twice after three nodes had frozen. | The same. |

One limit was not in the manual. An old primary that has merged a group away since the cut has an incomplete list, and cannot rejoin. `rejoin` says both, and erases nothing. [The fine print](../spec/fine-print.md#the-list-of-lost-changes) now says what to do.
We did not cure it. Retiring a group would have to wait for the standby, and the two sites would still disagree on which groups exist. By default only groups that have long been idle merge.

## The audit's new cases

Each case with a standby ends by [reading everything](../audit/contents.go): every key of 16 databases, each field with its expiry, and the functions. It then switches and reads everything again, and does so a third time from a salvage of the site that has yielded.
A fault in a switch kills the command at a random moment. It also kills or pauses nodes, kills a whole site, or cuts the link.

| Case | Record | Result |
|---|---|---|
| Keepers, gauges, holders of fields and changing functions, through 6 switches with faults, splits and merges | 458,000 observations, and 81,000 items compared | Held |
| Ledgers, queues, feeds, channels, scans and six databases, through the same, with leases | A valid history of 59,000 operations, and 142,000 checks of feeds | Held |
| Two of the standby's three nodes are lost and it is recovered, twice, each time before a switch | 931,000 observations, and 94,000 items | Held |
| The primary is recovered twice, from a node that was cut off | 31,000 items | Held |
| Both sites are founded on 1.1.0 and upgraded, the primary under load, and then paired and switched three times | 430,000 observations, and 79,000 items | Held |
| 20 promotions during splits and merges, with writes of every type | Each write was whole, and none from before the printed time was lost. 16 lists were complete, and 4 said that groups had merged. | Held, once B2361 was fixed |
| An archive that begins under load, through a split and 4 faults, restored whole and with `--match` | 129,000 items | Held |
| A rolling upgrade from 1.1.0 with every feature at plain addresses, and resends while nodes freeze | A valid history of 89,000 operations | Held |

Holders now also set their fields' expiry in scripts, both within a slot and across groups.

Some first runs failed for reasons of the cases' own. A subscriber did not expect an error before its connection was closed, a rename named the wrong key, and callers in a numbered database waited out a recovery, as they should.
The rolling upgrade failed twice by asking for more than is promised. Before `upgrade finish` a copy does run at another address, and a frozen forwarder of 1.1.0 runs one too. The case now resends only at upgraded nodes, and at another only once the upgrade is finished.

## Switches and promotions under load

These ran from scripts that were not kept. `tappet bench` had the URL of both sites, and ioredis 6.1 and redis-py 4.3 used a proxy, with their defaults. Those two raised counters singly, in transactions, and in pipelines of up to 3,000.

| Run | Result |
|---|---|
| 20 switches at 10,000 requests a second with scripts and journeys. In each, a node and the command were killed. | The history of 1,332,173 operations was valid, and no seat was sold twice. The slowest write took 1.0 s. None of 895,000 increments failed, was lost or ran twice. Nor was any of 24,000 items lost or doubled by `BLPOP`. |
| The same, earlier, while measurements took our cores | Valid, with 1,339,732 operations. The slowest write took 3.2 s, and 255 increments of ioredis got `UNCERTAIN`. |
| 20 promotions at 25,000 requests a second, each after all of the primary was killed | Every list was complete. Of 1,478,411 acknowledged increments, 1,433,668 were kept and the other 44,743 were listed. |
| 2 promotions at 150,000 requests a second, on cores of their own | Both lists were said to be complete, with 5,743 and 3,665 changes. Nothing was compared with them. |

The permanent test of switches had passed with [B2243](bugs/2243-a-switch-lost-acknowledged-writes.md). It now has 32 callers who count without a pause, and it failed five runs of five with that bug put back.

## The cost at 80 ms

The primary had three nodes of three cores each, the standby and the relay shared four, and the generator had five. Each run had new clusters, and steal time was 1 to 1.5%. The disk was shared with other tests, which is probably why the pairs differ so much.

```sh
tappet bench "$URL" --driver lean --tokens --duration 10s --check=false    # 150,000 requests a second, 2M seats
```

| Neighbouring runs | First pair | Second | Third |
|---|--:|--:|--:|
| Write p99 without a standby, ms | 4.7 | 10.5 | 7.3 |
| With one | 5.2 | 10.8 | 7.4 |
| Write p50 without, ms | 2.14 | 2.19 | 2.16 |
| With one | 2.22 | 2.29 | 2.11 |
| The lag's median and maximum, of about 40 readings, in s | 0.33, 0.45 | 0.32, 0.45 | 0.35, 0.45 |

Each pair is within the target of 1 ms, but the pairs differ by more than that, so this is weak evidence. The relay ends TCP connections, so it hides what a long path does to TCP's window.

A primary whose standby had been killed was slower than one with none in all three pairs: its write p99 was 4.9 ms against 3.2, 53 against 34, and 20 against 12. The machine was very busy in the last two.
The runs vary too much to say whether B2361's fix has a part in that. With a dead standby, the p99 was 9.5 and 9.9 ms with that fix, and 10.5 and 4.9 ms without it. We have not traced it, and suspect the log that the primary then keeps in memory.

## Writes that are resent

Once [B2220](bugs/2220-a-tally-is-settled-too-soon.md) was fixed, five nodes' plain addresses stood behind a balancer made with nftables, which does not end connections. The clients were go-redis with timeouts of 1.1 s and its default,
ioredis with and without `socketTimeout`, and redis-py with retries. They raised a new counter with each write, singly, in transactions and in pipelines of up to 5,000.

| Faults, on `f2e961a9` | Writes that ran twice |
|---|---|
| 16 kills and stops of one, two or all nodes | None of 1.6 million |
| A node's replies are dropped for 2 to 5 s, also with a kill | None of 1.0 million |
| All packets between the clients and a node are dropped for 2 to 5 s | 3,260 of 500,000. The client's kernel sent each original again after the cut, though its socket was closed. That is B2362. |
| A node's replies are dropped, and it is told to stop | 127 of 470,000. That is B2363. |

The later runs added counters that 18 callers share, which never went wrong.

| Faults, once B2363 was fixed | Writes that ran twice |
|---|---|
| A node's replies are dropped, and it is told to stop, 9 times | None of 760,000 |
| Three nodes freeze for 1.6 s, 31 times, under go-redis's pipelines of 20 | 90 of 607,000. That is B2364. |
| The same with its fix, 48 times | None of 750,000 |
| With that fix, 17 freezes of three nodes, kills and stops, with all the clients | None of 1.1 million |

We first blamed B2364 on a loop that freezes in the middle of a turn, and then sends replies that bear the time from before. A cure for that changed nothing, and was not kept. Such a reply may still be a rarer cause, but no run has shown one.

A first run dropped packets as they were sent, and so showed doubles that a real network would not: the sender's kernel knows of such a drop. They must be dropped as they arrive.

A copy can also get `CLUSTERDOWN` or `NOTDONE` although its original has run. That is true of the copy, but the caller of a client that resends cannot tell.

The fix of B2220 had changed some tests, and none has become weaker. The marked test lost its mark, and a planted bug now shows that it can fail.

## Once more, on the final code

The same model left a script of eleven cases, and another ran it once on `d31703a6`, with all the cases at once on 32 cores. All passed.
Nine are the audit's: two of switches, and one each of a recovered standby, an upgraded pair, promotions, the archive, a rolling upgrade from 1.1.0, deaths during checkpoints, and resends at a frozen node.
The others are torture for 50 s, and the backend's load with journeys through a proxy and a freeze. None cuts a client off from its forwarder, so none would show B2362.

The stored scripts of the bugs that were found in releases 1.0 and 1.1 were not run on this code. Only 70 of those 190 have run on any build that has tallies.

## What was not checked

- Sites of five nodes, sites with credentials, and `standby-lag`, under these loads. The package's own tests have the last two.
- Clients that resend from one site's plain address to the other's.
- An archive's state of a time at which writes were under way. The new case compares a state at rest.
