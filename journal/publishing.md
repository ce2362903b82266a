# Publishing and subscribing

## The problem

Celery, Socket.IO and many lock libraries need `PUBLISH` and `SUBSCRIBE`. Redis Cluster sends every message to every node, which a cluster of 1,000 cannot afford.
Clients also assume that any node takes any channel, and that a subscription lasts as long as its connection.

## The design

A channel hashes to a slot. `PUBLISH` is a row of the command table, whose message waits in the batch's reply until the batch is done. So undoing, tokens and roles needed no new rule.
The leader's `front` then gives the message to the forwarders that have registered for it, and each of those to its own subscribers.

The losers in this table were turned down by reasoning, and have no numbers.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Where are subscriptions kept? | In the memory of the leader's `front` | In the log | Each subscription would be a write, and would need a lease. Backups and moves would have to leave them out |
| How do messages travel? | One connection from each forwarder to each leader that it needs, with `LISTEN` | A blocking read for each group | That takes a connection for each group, which for a pattern in a large cluster is 4,000 |
| What happens when a leader changes? | The forwarder registers again | Closing the subscribers, so that they know of the loss | A proxy promises never to break a connection because a node has failed |
| How is the gap covered? | The new leader repeats its recent messages | Registering at all five replicas | Routes name only leaders, and it would be five times the registrations |
| What does a cluster address do with `PUBLISH`? | It forwards it, even to itself | `MOVED`, or a short cut where it leads | Clients send it to any node. With two paths, a change of leader could reorder a pipeline |
| What makes a resend harmless? | A retry record, as for any write | Never resending, and answering `UNCERTAIN` | Every failover would then give stock clients errors. The price is a commit for each batch |
| Do publishers wait for slow subscribers? | No | Holding their replies | Any reader could then slow every publisher, and whoever shares its forwarder's connection |

A forwarder registers under its clients' own logins, so it has a listener for each user. It finds a slot's leader by sending an ordinary read, and so gets all of package `client`'s handling of failures.
Every 100 ms it asks each such leader which slots it claims. That is how it notices a handover, a split, or a leader that is cut off but still answers.

## What went wrong

- **A paused leader published out of order.** A script may publish on a channel of another slot. At first the script's leader forwarded that message, and held the reply for up to 150 ms (ca1ef261).
  The first run of the fault test got 83 after 107. The leader had been paused after the commit, the proxy had resent the script and got its recorded reply, and the message left when the leader woke.
  Now the message goes back with the reply, and whoever hears that reply passes it on. Only one reply is ever heard. The wait also no longer holds up a connection that other clients share, so it needs no limit of its own.
  What remains is a cluster client that gives up on a reply: its message may come late, as its write may.
- **Too much was lost at each change of leader,** because publishers find the new one first. In `TestSubscriptionsOutlastFailuresAndMoves`, a kill, a pause, a cut, a stop and a split
  cost 1,756 and 1,784 of about 50,000 and 36,000 deliveries. With the repeat of recent messages, five runs lost 48, 18, 78, 0 and 40 of 40,000 to 52,000, and ten on busier cores lost 20 to 90. One message counts as six deliveries there.
  To repeat them safely, each message names its slot's handoff and its leader's term, and a listener takes repeats only of a reign that it has had nothing of.
  It also means that a message with no subscribers needs a retry record, which it did not before.
- redis-py's cluster client refused to send `PUBLISH` until `COMMAND` gave it the flag `pubsub`.
- ioredis seemed to lose shard messages. It had them all, and the test's program had taken the wrong argument.

## Figures

`go test ./internal/lab/e2e/publishing -run XXX -bench .`, with one node, 64-byte messages on one channel, and Valkey 9.1 with no disk.
The servers and the benchmark shared three cores of a busy machine, and each figure is one run of about a second, so only large differences mean anything.

| Publishers × pipeline | Subscribers | | Valkey | Cluster address | Proxy |
|---|---|---|---|---|---|
| 50 × 1 | 1 | messages a second | 119,000 | 25,000 | 28,000 |
| 16 × 100 | 1 | messages a second | 1,341,000 | 187,000 | 229,000 |
| 16 × 100 | 100 | deliveries a second | 3.7M | 5.1M | 6.7M |
| 16 × 100 | 1,000 | deliveries a second | 2.4M | 3.9M | 6.4M |
| 1 × 1 | 1 | until it arrives | 0.09 ms | 1.1 ms | 1.0 ms |
| 1 × 1 | 5,000 | until the last has it | 92 ms | 104 ms | 85 ms |

Publishing is five to seven times slower than Valkey's, since each message is forwarded, committed and sent on. Nothing has been profiled or tuned.
Fan-out is no slower, because all the subscribers of a run of messages share one buffer.

Valkey's own `pubsub` tests pass 17 of 34. Of the rest, 15 need keyspace notifications, one `CLIENT REPLY`, and one `UNSUBSCRIBE` inside a transaction.
`BenchmarkPipeline` in `front` took 2.0 to 3.1 µs a `SET` both before and after, with the same allocations. The machine was too busy to show a difference of a few percent.

## Not done

The test of a pipeline's order once took 15 s in place of one, on an overloaded machine, and some sixty more runs did not show why.
There is no model of publishing, and the simulator ran none of it until [later](subscriptions.md). It has not been tried on more than three nodes.
A pattern costs its forwarder a connection to every leader, and ten small questions a second on each. The Go client can publish with `Send`, but cannot subscribe.
