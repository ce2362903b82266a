# Subscriptions that lose nothing at their end

## The problem

Release 1.1 promised that a subscriber gets every message or is closed. Three open bugs broke that for the last messages before it left: [B1650](bugs/1650-a-woken-leader-confirms.md), [B1651](bugs/1651-a-follower-confirms.md) and [B1652](bugs/1652-reset-drops-messages.md).
A model found all three with scripts on real processes, while it tested the previous fix. The listener had goroutines, timers and sockets mixed in with its decisions, so no seeded test could run it.

## When is an UNSUBSCRIBE confirmed?

Two of the losers were tried for release 1.1. The rest were turned down by reasoning.

| Option | Why not |
|---|---|
| **Read where the slot's messages end, and wait to hear that far** | This was chosen. |
| One more round at a source that claims the slot (release 1.1) | A deposed leader and a follower both answer it. |
| Close a subscriber whose source is silent for 1.6 s (tried for release 1.1) | Celery lost results: see [B1653](bugs/1653-closing-lost-celery-results.md). |
| A linearizable read, and then one more round at the node that answered | It needs no new command, but a proxy that listens at a follower cannot make that round. It is what remains while a leader of release 1.1 is running. |
| Publish a marker, and wait for it | It is a write, and a read-only user may subscribe. |
| Confirm after 1.6 s, and close the subscriber later if it turns out to have missed something | A client that leaves and hangs up would never learn. And an end that is read after the outage includes messages that it was not owed. |

The end is a place, and a hub's progress must reach it. Progress used to be cached for 5 ms, since it took a pass over 16,384 slots. That would have made most confirmations on a busy group wait for the listener's next tick of 20 ms, and Celery leaves a channel for every task.
So a hub now keeps its ranges of slots, and its progress is always fresh.

It still costs time. Through a proxy, on a busy machine, the median `UNSUBSCRIBE` that followed a `PUBLISH` took 0.8, 1.5 and 2.0 ms with release 1.1, and 3.2, 3.3 and 3.4 ms after the change. Those were alternate runs of 300 each, against `tappet dev`.

The same read now serves as the probe that finds a leader. The old probe read a key, which a user who is limited to some keys may not do.

## One queue, and copies for each subscriber

Messages used to wait in a queue of the loop, while confirmations and closings ran at once. All three now share the queue.

A subscription that waits used to hold its topic's messages back, which could only work for a topic's first subscriber ([B1411](bugs/1411-slow-subscriptions-that-did-not-catch-up.md)). It now keeps copies, which go to its connection alone.
That also ended the rule by which a second subscriber waited for the first. At first we closed a subscriber whose copies passed the limit of 8 MiB. But a crowd that reconnects to a busy channel would pass it together, be closed, and come back. So it gives the copies up instead.

## Waiting for relays

A script's messages for other slots were waited for in two places, under different rules, and both told the publisher of success when time ran out ([B1303](bugs/1303-an-overdue-message-was-overtaken.md)).
Now a cluster address hands its outbox to the same code as a proxy and the Go client use. A loss is reported within the publisher's own wait, and not by a loop that outlives it. If even that fails, the answer is `UNCERTAIN`, and the dispatch in the ledger sees to the message.

## Closing subscribers that hear nothing

A listener cannot tell a cut from a group that has stopped ([B1654](bugs/1654-an-even-cut-keeps-subscribers.md)). Closing subscribers helps in the first case, if their clients have another address. In the second it only harms, and it has cost Celery [tasks](bugs/1025-closing-lost-celery-tasks.md).
Clients of a node usually have other nodes, so a node closes them after 15 s. A proxy usually runs beside its clients and serves job queues, so it keeps them unless it is told otherwise. We did not measure other times.

## What the simulator found

The hub and the listener are now in `core/pubsub`, and `TestRandomRunsWithSubscribers` runs them beside the usual load and faults. A run takes about a second, and much longer with a pattern that needs every slot, so CI plays 20.

| Runs | What failed | Whose fault |
|---|---|---|
| 1 of the first 250 | A snapshot hid the messages of a slot that had left meanwhile: [B1740](bugs/1740-a-snapshot-hid-a-gap.md). | Release 1.1 |
| 3 of the next 800 | The fix of that took a snapshot of group 0 for one of every slot that had only been seen to leave, since the hub uses 0 for no group. The gaps had another group's term, so listeners dropped good messages as old. | The fix, before it was committed |
| 1 of those 800 | A subscription that had been confirmed early got a message just before it was closed for the ones that it had missed. | Release 1.1, though that never promised otherwise |
| 1 of 700 more | A subscriber went on getting a topic until its leaving was confirmed, though the hub had dropped the topic. When another subscriber brought it back, the first got a message after a gap. Its messages now stop before the hubs are told. | Release 1.1, by reading |

After the last of those fixes, 1,200 runs passed. The simulator has no plain address as a source, no relays, and nothing of `front`. Tests on real processes cover those.

## What it cost

The rate of messages did not change by more than the noise. These are deliveries a second through a proxy, from `BenchmarkRate` with 16 publishers and pipelines of 100, in three alternate runs on four cores of a busy machine.

| Subscribers | Before | After |
|---|---|---|
| 1 | 188,000, 187,000, 160,000 | 191,000, 165,000, 211,000 |
| 100 | 6.0M, 5.8M, 5.9M | 5.0M, 6.3M, 5.8M |

We feared that Celery would suffer from an `UNSUBSCRIBE` that waits. Through twelve stalls of a majority, of 3 s and 7 s, no caller waited over 10 s for a stored result.

We had hoped for less code. Without tests, `front`, `forward` and `client` lost about 1,200 lines, but `core/pubsub` and `listen` have 2,150 and `resp` lost only 170. So the whole grew by about 780.

## Not done

[B1616](bugs/1616-patterns-overflow-a-tap.md) needs a new form of message between a hub and a listener. A hub still belongs to one loop.
