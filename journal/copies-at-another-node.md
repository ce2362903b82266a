# A write that is resent at another node

[spec/patience.md](../spec/patience.md#4-a-node-answers-in-time-or-warns-the-others) states the rule. This page says why it is an early error and a warning, and not a check at the leader.

## The problem

Behind a load balancer, a client that times out resends at a node that has no mark of the first write ([B1028](bugs/1028-a-write-outlived-its-client.md)). There are three ways to get there:

1. The cluster is silent for longer than the timeout. That hit redis-rb, whose 1 s was shorter than the patience of 1.7 s.
2. A pipeline is being served, but has one timeout for all of it, as in go-redis.
3. The first node itself freezes or dies.

Release 1.1 met the first two by guessing the library, and never met the third.

## Options

We built the last row. The others are reasoning, but for [the model of the leader's rules](forwarder-patience.md#a-copy-at-another-forwarder).

| Design | Covers | Why not |
|---|---|---|
| The leader refuses a write that equals an unconfirmed record | 1 and 3, for lone writes | A fingerprint is that of a batch, and two forwarders join a pipeline differently. So it needs a hash of each write in the log, an index at every replica, and a confirmation of every write, which cost pops 11%. A pipeline's other slots run before its first write has been judged. |
| An error after 0.8 s, for a pipeline as a whole too | 1, and most of 2 | It ends every bulk load at a plain address, as the cut of release 1.1 did for go-redis (B940). The rest of a huge pipeline cannot be refused in time (B1481). |
| Warnings alone, with the patience left at 1.7 s | 2, and 1 while the nodes reach each other | What stalls a write is often what stops its warning: the node is cut off. |
| Warnings that are acknowledged, and an error if one is not | 1 and 2 | A node that does not answer may be dead or only out of reach, so the error still comes in a failover. Every slow write would be sent to every node, in an overload too. |
| **An error after 0.8 s of silence, and warnings of long pipelines** | 1 and 2 | Chosen. |

The two halves fit. An error needs nobody's help, so it suits a node that may be cut off. A pipeline that is being served proves that its node is in reach, so a warning suits that.

## What shaped the warnings

- **A warning of a pipeline that is under way is no mark.** Two workers may run the same long pipeline at once. So the second is held until a newer warning says whether the first one's client is still there. That also settles the race between a close and its copy, which takes under a millisecond.
- **A shared connection's volley may never end.** Its first write would hold up every equal one in the cluster for hours. So a volley that is answered as it comes holds up only a write with equal input behind it.
- **A warning is sent after 0.5 s, and a hold lasts at most 0.4 s.** With the order reversed, a held pipeline would be old enough to be warned of, and equal ones could hold each other up for ever.
- **Each report is the whole state,** so a lost one needs no repair. A node with nothing to say sends nothing, and opens no connection.
- **The host is left out of the hash,** since a copy may pass through another load balancer.

## What it measured

All runs are single ones, with five nodes, HAProxy and the clients on four cores of a busy machine. "Before" is `8ccb19b1`.

redis-rb 4.8 had the timeout of 1 s and the one retry that version 5 has by default. It sent lone `INCR`s from 32 threads, to two nodes that kept running. Only the early error acts here.

| Fault | Writes that ran twice, before | After | `UNCERTAIN`, before | After |
|---|---|---|---|---|
| Three nodes freeze for 1.3 s | 18 | 0 | 14 | 32 |
| Three nodes freeze for 4 s | 17 | 0 | 41 | 128 |
| One other node freezes for 3 s (four runs) | 0 | 0 | 0 | 0 |
| One other node is killed (two runs) | 0 | 0 | 0 | 0 |

We had expected errors when one node freezes, from the manual's "about 1 s". On loopback the failover fits into 0.8 s. With slow disks, far nodes or a heavy load it will not.

go-redis sent one pipeline of `INCR`s to a healthy cluster. Only the warnings act here.

| Timeout | Writes | Ran more than once, before | After |
|---|---|---|---|
| 1 s | 150,000 | 131,805 | 0 |
| 1 s | 300,000 | 242,055 | 0 |
| 1 s | 1,000,000 | 276,646 | 0 |
| 3 s | 1,000,000 | 711,945 | 0 |
| 5 s, the default | 2,000,000 | 1,191,404 | 0 |
| 1 min | 500,000, which all ran | 0, in 2.25 s | 0, in 2.37 s |

## What it costs

- A write, or any pipeline, gets an error at a plain address after 0.8 s without progress, where it had 1.7 s. That includes a script or a large write that needs so long. A write across groups that meets contention is not tried again, since that takes 1.2 s in hand. `--patience 1700ms` brings the old times back.
- A pipeline that begins like a long one at another node waits for 0.1 to 0.4 s. If that node has fallen silent, it gets `UNCERTAIN`.
- A lone write pays for no warning, but for its [witnesses](#witnesses). Its hash is now XXH3, which every process computes alike.

## Witnesses

[Tallies](copies-at-the-leader.md) have since replaced the witnesses, whose code is in `f3c48967`. The warnings have stayed.

The third case ([B1840](bugs/1840-a-frozen-node-warns-nobody.md)) needs somebody else to hear of every write before it can run, and of every reply after it has left. We built the last row, and weighed the others by reasoning.

| Design | Why not |
|---|---|
| Hashes in the retry records, and a mark from each forwarder of how far it has answered | One slow write holds that mark back, so a silence would put many answered writes in doubt. It changes what is stored, and needs a fence against an original that arrives late. |
| Announce to every node | The cost of a turn would grow with the cluster. |
| Witnesses that warn when the node falls silent | A write may have stalled for 0.7 s before its node freezes. Its copy then comes after a silence of only 0.3 s. |
| **Two witnesses, which warn of any volley that is 0.5 s old** | Chosen. The warning is the one that the node would give, so the receivers need no new rule. |

The loop writes the frame itself, before it passes the turn's requests on. So no write waits for an acknowledgement, and the kernel delivers the frame even if the process stops right after.

The simulator found one more way to run a write twice. A client's second attempt went to the frozen node, and used up its timeout there, so the third came after the marks of the first had expired. At a node, marks now last for 12 s.

Here the same redis-rb client used all five nodes, and made more calls. These are single runs on three cores.

| Fault | Writes that ran twice, before | After | `UNCERTAIN`, after |
|---|---|---|---|
| One node freezes for 3 s (two runs) | 4 and 1 | 0 and 0 | 5 and 1 |
| One node freezes for 1.2 s | 3 | 0 | 0 |
| One node is killed | 1 | 1 | 0 |

With ten connections of `valkey-benchmark -t incr` at each node, a profile of 7 s gave 4.1% of a node's CPU time to announcing and 2.2% to witnessing. With pipelines of 16 it gave 1.9% and 1.6%. Nearly all of that is the calls to the kernel, and TLS was off.
Through HAProxy, 50 connections made 7,500 and 8,300 writes a second before, and 8,500 and 7,100 after. With pipelines of 16 they made 59,000 and 72,000 before, and 52,000 and 61,000 after. The machine was too busy for those to show a cost of that size.

## What is left

A node that is killed closes its connections, so its clients resend before any warning. That was [B1841](bugs/1841-a-copy-outruns-its-warning.md), and [has a page of its own](a-node-that-is-killed.md).
