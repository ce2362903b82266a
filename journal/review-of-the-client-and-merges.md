# A review of the Go client, and of merges beside recovery

A model that wrote none of the code made this review. It covers what [the review of threads](review-of-threads.md) left.
It found three faults in `tappet recover`, of which one lost keys. It found none in the client, and none in merging while every group had its majority.

## B640: a survivor that had missed a Take served those slots empty

**Fixed.** Ten nodes had 50 groups and 2,000 keys. One node was killed just after merges were ordered, and the rest of its cell once the handoffs were over.
That node came back, and `recover --accept-loss --backup` reported success. 115 keys were gone, although the backup had all of them.

A taker went on from its old log and took its new slots with nothing in them, while a giver on the same node dropped their last copy.
[B331](bugs/330-reading-recovery.md) guarded only against a taker with no log at all. In a merge the taker always has one. So does a group that a split has founded, but that case was only read.

A log cannot show that it lacks a slot, because one that never arrived looks like one that is empty. So the map now records the last handoff that each group has finished taking.
A group whose newest log lacks it counts as having no survivor: it needs a backup, and B331's guard keeps the giver's copy until one is given. The plan says which logs it discards.

| Option | Verdict |
|---|---|
| Print a warning | The keys would still be lost. |
| Keep the log, and fill only the missing slots from the backup | It would lose least, but nothing says which slots those are. Filling every empty slot would bring deleted keys back. It was not built. |
| Fill the whole group from a backup | This was chosen. The group loses its writes since the backup, as the plan says. An operator who prefers the survivor's keys can salvage them, and give that backup. |

`rescue.TestWhichGroupsNeedABackupAfterAMerge` has the cases, and also that of B641.
The first fix left out the moment between a Take and the map's record of it. That is now covered too, by a test with no real processes.

## B641: an emptied group with no survivor stayed closed for good

**Fixed.** The earlier review suspected that such a group demands a backup. It was worse: the group was founded closed, and a refill opens only groups that have slots.
No key was lost, but salvage then refused the whole cluster, and so did any later `recover` without that same backup. Such a group is now founded empty and open.

## B642: a merging group that was founded again was never retired

**Fixed.** It had to report its last Drop, which its log lacked. That cost only its replicas. The map now forgets that Drop when it gives the group up.
The test is `placement.TestAnEmptiedGroupIsRetiredThoughItsLastDropWasLost`.

## What was run

All runs were by hand, on real processes and two cores, and each was made once. The first four had the ten nodes and 2,000 keys from above.

| Run | Before | After |
|---|---|---|
| A stale survivor, with a backup from before the merge | 115 keys were missing, and 5 groups stayed merging. | No key was missing, and all were retired. |
| The same, once the givers were retired | not run | No key was missing. |
| A stale survivor, with no backup | not run | It refused. With a salvage of the survivor, 41 keys were missing, which is the number that a group of the other cell had handed over. |
| No survivor, with a backup | No key was missing. 5 groups stayed merging, and salvage failed. | All were retired, and salvage had every key. |

In another run, five nodes merged 40 groups into 20, and all five were killed together three times meanwhile. Each of 120 tags had a counter, a key that was set and then deleted in every round,
two expiries, a reader of its feed, and a blocked `BLPOP`. Half of the tags used a plain address. It ran twice, the second time with the fixes and with the client under the race detector.
Over 6,702 rounds, every increment counted once, each feed was whole and in order, and each `BLPOP` took one element. No deleted key came back, also after restoring a backup and a salvage.

A first try stopped the survivor before merges were ordered, and showed nothing: no merge begins for a group that has a member down.

## Suspicions about the client that reading put to rest

| Suspicion | Why it does not happen |
|---|---|
| A reply goes to the wrong call. | A call that is withdrawn leaves its attempt behind, under the link's lock. A blocked call's connection is kept only after a whole reply. |
| A write is sent again with a new token. | A lost or withdrawn attempt keeps its token. A reply that finds no room is retried without that, but only for reads. |
| A pipeline runs out of order. | A stream has one batch on its way, and a failure that leaves doubt refuses all that are behind it. |
| A call begins as the client closes, and never ends. | It looks again after it has counted itself as pending. |
| A call is touched after `Finished` has reused it. | A session and a vigil let go of it first. |

## Left as they are

These were only read.

- A stale node deletes a retired group's replica as soon as it hears of that, even if the taker has since lost every current replica. Those keys then come only from a backup.
  Salvaging the node's directory before it starts keeps them, and the manual now says so.
- A forwarder reads four replies to blocked calls at a time. A node that is paused in the middle of four holds up the rest, until its groups have other leaders. That costs only time.

Also, a plan counts only the keys that a survivor has applied, so just after a restart it can say that a whole log "has 0 keys".
Package `client/booking`, and removing a node beside a merge, were not covered.
