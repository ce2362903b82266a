# An independent check of the first changes after release 1.1

A model that had written none of the code recorded what clients sent and got back while nodes failed, and checked the records against the brief and the manual.
It found one loss, [B1775](bugs/1775-a-misdated-relay-was-dropped.md), which release 1.1.0 has too, and which it then fixed. It found no lost write, stale read or doubled write.

The runs were on `9f84514e`, `4cd14310` and `78411692`, and all kinds ran on the last. Nodes were real processes in network namespaces. Two or three clusters shared three cores of a busy machine, so each load was light: at most a few thousand requests a second.
The loads and their checkers are kept outside this repository.

## What ran

Unless a row says otherwise, clients used cluster addresses, plain addresses and the proxy at once.

| Load | Runs | Size | Faults | The promises that it checks |
|---|---|---|---|---|
| Mixed, on five nodes, with the Go client too | 5 | 806,000 recorded requests and messages | 62, beside steady splits and merges | Acknowledged writes are kept. Commands, transactions and scripts are linearizable, also across groups. Tokens run once, pipelines keep their order, and no seat is sold twice. Scans, streams, `tappet changes`, and service after 5 s |
| The new features together | 9 | 460,000 calls, with 42,600 journeys, 2,520 subscriptions and 27,700 jobs | 181 | No feed's entry precedes a write that anybody had seen. A subscriber has no gap, and has had everything when it leaves. A job queue waits out outages, and every job is accounted for. `TIME` goes forward |
| Blocking pops and feeds | 3 | 25,000 items, and 100,700 entries | 49 | An item goes to one client, in order, and is lost only by a pop that got no answer. A feed explains its keys, expiries included |
| Writes across groups | 2 | 53,000 requests | 39 | They are whole, run once, and form no cycle |
| 120 kinds of resending client, at forwarders | 2 | 47,000 calls, with 2,024 timeouts | 20 stalls of 1 to 11 s | No write runs twice at one forwarder |
| `import --follow`, and then `export` | 2 | 45,800 writes to the source | 18, of the cluster | Source, cluster and export end equal |
| A user with limits, with TLS to the nodes | 2 | 21,700 calls | 12 | It reads, changes and publishes nothing of another's |
| A flipped bit that has reached a snapshot | 3 | 25,000 reads | 18 | A named replica serves nothing through restarts, loans and a split |

The faults were kills, stops, pauses, restarts of all nodes, lost witnesses, wiped and rolled-back directories, clean, partial and one-way cuts, and resets. The second load also filled memory, and took away the majority.
Four runs of the first two loads began on release 1.1.0, swapped nodes to the new build, some of them back again, and finished the upgrade under load. Two runs stepped one clock by up to an hour, and two used `--leases`.

After the fix of B1775, on `64130098`, the first load ran once more, the second twice, with wrong clocks and with mixed releases, and the resending clients once. They found no loss or wrong answer, and are not counted above.

## Can the checks fail?

On release 1.1.0, the second load showed a feed out of order, subscribers that left without their messages, and resent writes that ran two or three times. The last load showed wrong values after a restart.
The first try did not show the feed out of order, so a client was added that writes as soon as it sees a journey. Four of the nine runs had it.
Swapped entries and deleted messages that were planted in a record were caught too. The checks of imports, of limits and of `TIME` were never seen to fail.

## Rules that were brought up to date

The older checkers raised these alarms, which today's manual allows. The first load's checker was changed to match, and the third load no longer restarts all nodes at once or wipes one.

- The proxy waits without limit in a numbered database, and so does a plain address of 1.1.0.
- Patience counts from a pipeline's last progress, so each reply is now timed from the one before.
- A pop that may have been given an item waits until its group is back, as through a restart of all nodes.
- A subscriber at the proxy is closed after all nodes have restarted.
- At the memory limit, a patient write that is in doubt gets `UNCERTAIN`, where it would have got `OOM`.

## Seen, and not mended

- **Three answers of the proxy took 1.94 to 1.97 s,** where 1.8 s is promised. All were in one run that mixed releases, while three clusters shared the cores. Two ended in the same instant, which suggests that a process stood still. This was not traced.
- **A flipped bit can outvote the truth.** If a follower takes the leader's snapshot before any scrub, the wrong value is the majority's. It is then served, and the one sound node is named. Under a flood of writes, that happened in two of six runs, and in a third nobody was named within 20 s, which was not traced.
  Faults of memory are not among those that the guarantees cover.

## Five scripts that no longer reached their triggers

Each now has a copy in `internal/lab/e2e/open/testdata`. All five bugs are gone.

| Bug | What the copy changes | On release 1.0 | Now |
|---|---|---|---|
| B723 | It uses a new connection after the `BATCH`. | 2,611 of 15,000 keys were lost. | None is lost. |
| B760 | It adds `--give-up` when `recover` asks for it. | The node panicked at all three starts. | It exits with status 3, and says why. |
| B826 | It fills the disk once merges are ordered, and requires that the node's map has fallen behind. | Six of six writes failed, and a removal hung. | All succeed, and the node is not ready. |
| B798 | Nothing: it had a copy. | 825 of 1,023 messages were lost. | All of about 10,000 arrive. |
| B803 | Its copy passed on 1.0 when the machine was too slow to fill the retry records. It now tries for longer, and gives no verdict unless they are full. | All 100 messages were lost. | The subscriber is closed. They are still not delivered. |

CI plays the first three. The other two flood their nodes, and have tests in Go.

## What was not checked

- Load near the brief's peak, more than five nodes under load, real delays, real power cuts, and slow or full disks. Neither `audit` nor `tappet torture` was run.
- Outages of over 11 s, so nothing that takes 15 s, 30 s or 15 minutes, and no proxy that was paused, killed or restarted.
- Real client libraries and job queues, settings of patience other than the defaults, and resends to another forwarder.
- Loose feeds, `tappet time reset`, marks, the audit log, and changes to a user's limits while it is connected.
- Backups, restores, salvage and recovery, beyond one backup under load and the script of B760. Faults of an import's source.
- A proxy of 1.1.0 before new nodes, and the refusal of format level 10. While releases were mixed, the second load did not judge the order of feeds, subscribers or `TIME`.

## The check again, after the last fixes

All 17 of its runs passed on a3443d02, on 16 cores in 200 s. The two general records had 307,639 and 416,577 lines.
On the same build `tappet demo` passed, and the peak of 150,000 requests a second was served for 20 s with a valid history, both directly and through a proxy. The machine was crowded, so those runs say nothing of speed.
