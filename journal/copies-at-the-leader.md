# Recognising a copy at the leader

[B2010](bugs/2010-no-witness-speaks-in-time.md) was a write that is resent at another node, of which that node has not heard. [Witnesses](copies-at-another-node.md#witnesses), [lifelines](a-node-that-is-killed.md) and warnings each closed some of its cases.
We looked for one rule that closes all of them, and built it. [spec/tallies.md](../spec/tallies.md) states it. It has replaced the witnesses and the lifelines, and is dear for a counter that several nodes share.

## What any cure needs

1. **The knowledge must be in the log.** All nodes may be killed together, and the client may resend to one that has restarted. That node has only its disk.
2. **A write must sometimes wait for another node, on a healthy cluster.** The network may delay the original until its copy has run and been answered. The leader then sees a write from node B, and an equal one from node A, as it does for any busy counter.
   Only A can say that the client of its write is still there, and it must say so after the leader has seen both. So each write that equals a recent one from another node costs one more round trip.
3. **It must forget in the end,** for the reason in [B711](incurable.md#b711-a-group-forgets-a-write-in-doubt). A client that waits for longer than that runs its write twice, whatever the design.

We had hoped to show that the second breaks healthy traffic. It does not. It refuses nothing while A answers, and one word from A can cover all the writes of a turn.

## From the sketch to the rule

The first sketch had the leader log a hash and an address with each write, hold an equal write until that address had spoken, and forget the hash once the write was confirmed. Most of that changed.

| Question | Answer |
|---|---|
| Can the first address's later batches carry its word, so that nobody need ask? | That is safe, but an idle address has no later batch. Its next word is the confirmation, up to 0.1 s later, so every equal write would wait for that. Somebody must ask. |
| Must the leader ask? | No, the second address does. Its question comes after the leader has seen both writes, so no word needs a time or a place in the log, and a leader holds nothing. |
| Can the group forget a write once it is confirmed? | No, the sketch was wrong. The original may arrive after its copy has been confirmed. So a settled write is remembered for 3 s, and an older batch is put off whatever the group remembers. |
| Are the hash and the address all that must be logged? | A count is needed too. Without it, a dead node's one open `INCR` either stops the counter for two minutes, or lets the second of two copies run. |
| Could one mark for each address say how far it has answered? | One slow write holds that back. A tally for each hash needs no such mark, and is one kind of message for both the write and its confirmation. |
| Must single requests be refused inside a joined batch? | No. `UNCERTAIN` is true of all of them, so the batch is refused whole. |
| Does it replace the warnings? | No. A client may time a pipeline out while its node is alive and serving it. To vouch for that, the node would have to wait 0.1 s for a close that may be on its way, for every batch. And it would have to keep all of a bulk load open. |
| Does it cover a pipeline in pieces? | Not at first, though the sketch said so. [It now does](#until-the-client-is-done). |

The records are retry records under a token that is made of the hash, so snapshots, patches, handoffs and the standby carry them with no new format. The tallies travel in front of a batch's commands, so the client did not change.

## What the model and a review found

We wrote the model before the code, and it refuted two versions of the rule, in 12 and 18 steps.

1. **A late copy used up the original.** A client resent twice. Its first copy reached the leader after its second, was refused, and took the original's place. The second copy then found nothing. So a write whose client has gone takes nothing.
2. **An address did not count as its own rival,** since we thought that its marks were enough. But a refusal elsewhere may use up the wrong client's write, and the other copy then meets only a write of its own address, which had no mark yet when it came.

The finished model holds without the first of those rules, as a whole run of the tests showed. It does so with one call and five sends too, and with two addresses and five sends.
We take the reason to be that a write which is put off has its own tally logged. The code keeps the rule, and the test that required a violation without it now requires that there is none. A model that read the change agreed, and noted that the new test would also pass if that branch could never be taken.

Reading the code showed a third mistake. An address stopped vouching for any write that had stalled for 2.7 s. After an outage, patient clients would then have refused each other's equal writes, and every push of Sidekiq's has one. So it now goes by the write's patience.

## Until the client is done

The first version settled a write a fixed time after its reply was written, which was [B2220](bugs/2220-a-tally-is-settled-too-soon.md). The rule is now that a write stays open until its node has evidence: TCP's acknowledgement of the reply, and then a pause that ends its pipeline.

| Choice | Why |
|---|---|
| Pieces are counted apart from owed writes. | With one count, a dead node's last 32 calls on each connection would each cost an honest caller an error, and a worker of RQ exits after any. A caller that waits for its reply cannot be copying a piece, so it is only delayed. |
| Pieces expire after 12 s, and not two minutes. | A delayed caller does not use them up, since the true copy may be yet to come. So a shared counter is slow for as long as they last. |
| Tallies still ignore the input behind a write. | A checksum of that would spare Sidekiq's pushes, as it does in the marks. But the copy may be cut into other pieces than its original, so each write would need two records. |
| A very long volley keeps its start open, and not all its writes. | All of a bulk load would be two minutes of its writes, in every replica. A client resends from the start, so that is enough to know the copy. |
| A write that changes nothing is logged. | The leader could keep a note in memory instead. But each new leader, and each group that is given a slot, would then have to put off every write for 3 s. |
| A lost reply is a stall, at a proxy too. | The copy may come back to the same forwarder, where only marks can stop it. |

The model refuted the first rule for using pieces up, in 18 steps. A refusal took one silent rival's owed write, late news then turned the other's into a piece, and the first one's lone copy ran. That is why tallies are pinned.

## Winning some of the cost back

A profile of pipelines showed that the cost is in the records: each is a lookup and a change in every replica, and misses the cache. Pieces made that three records for each write, where there had been two. A shared counter is held up by waiting, and not by computing.
Three nodes had four cores each and twelve groups, with one `valkey-benchmark` at each plain address, for 4 or 5 s a run. Other work used the same disk.

| Change | Load | Writes a second, before | After |
|---|---|---|---|
| Pieces, and following replies | 20 pipelines of 16 `SET`s | 180,000 | 149,000 |
| Records lie in flat queues, under a map with no pointers. By our count, each takes under 100 bytes, and not about 300. | The same | 149,000 | 160,000 |
| A pipelined write stays owed for 0.35 s, so most are settled without first being logged as pieces. | The same | 160,000 | 200,000 |
| The rivals are asked while the entry that put a write off commits. | `INCR` of one key, 20 connections | 13,900, 13,800, 13,800 | 14,600, 16,500, 17,300 |
| One goroutine asks all of a write's rivals. That saves about 15 µs of CPU time, and no waiting. | The same | as above | 16,000, 17,000, 15,900 |

The first three rows are single runs, and the third was on a later build with other changes too. These are the whole builds, in turn:

| Load | Without tallies | With the first tallies | Now |
|---|---|---|---|
| `SET` of new keys, 50 connections | 65,500, 69,500 | 58,500, 60,800 | 60,700, 57,200 |
| 20 pipelines of 16 | 230,000, 249,000 | 170,000, 169,000 | 194,000, 177,000 |
| A node's memory after those, in MiB | 525, 546 | 883, 808 | 781, 783 |
| `INCR` of one key, 20 connections | 32,900 | 14,100, 13,900 | 16,000, 17,000, 15,900 |

So most of the cost is still there. A write still takes 36 µs of CPU time in a pipeline, where it took 24, since it logs two records more. To drop the second, a group would need one mark for each address that settles many records at once.
A shared counter still makes two trips to the leader, with a question between them.

## What the first version cost

Three nodes shared twelve cores, with `GOMAXPROCS=4`, twelve groups and no TLS. One `valkey-benchmark` ran at each node's plain address. There were three runs of each build, in turn, while other work used the same disk.
"Before" has the witnesses and lifelines. CPU time is that of all three nodes, for each write.

| Load at each node | Writes a second, before | After | Median in ms, before | After | CPU in µs, before | After |
|---|---|---|---|---|---|---|
| `SET` of new keys, 1 connection | 1,699, 1,594, 1,624 | 949, 1,038, 1,584 | 1.7 | 1.7 to 2.6 | 844 to 869 | 856 to 1,158 |
| The same, 50 connections | 50,900, 64,700, 63,300 | 34,500, 34,600, 55,100 | 2.2 to 2.7 | 2.6 to 4.0 | 83 to 107 | 94 to 127 |
| The same, 20 pipelines of 16 | 146,000, 203,000, 222,000 | 109,000, 82,000, 140,000 | 3.6 to 5.0 | 5.3 to 6.9 | 26 to 34 | 44 to 51 |
| `INCR` of one key, 1 connection | 1,554, 333, 1,557 | 412, 448, 753 | 1.7 to 5.4 | 4.0 to 6.5 | 840 to 1,307 | 2,030 to 2,803 |
| The same, 20 connections | 27,300, 27,600, 27,900 | 7,200, 7,200, 12,100 | 2.1 | 5.0 to 8.2 | 109 to 117 | 310 to 418 |

The third runs were on the quietest machine. There, lone writes lost 13%, pipelines 37%, and the shared counter 57%. After the pipelines a node had 780 to 800 MiB, where it had 300 to 330.

- **A write that no other node has** logs two more records, one with it and one when it is settled, and each replica keeps the second for 3 s. We have not profiled that. The records are in Go maps and lists, which is the first thing that we would change.
- **A write that another node has too** takes two commits and a question. That is the second need above, so only the CPU time can be brought down. Every push of Sidekiq's is such a write, since its `SADD` is always the same.
- **Cluster addresses and proxies** send no tallies. They pay a few comparisons for each request, which we did not measure. `bench backend` uses only those, so the `SET`s above stand in for its load.
- **The code grew** by about 250 lines without tests, where we had expected it to shrink. The warnings had to stay.
- **Errors.** A write that a stopped node had open now costs one needless error in the whole cluster, where it cost one at each node. But tallies ignore the input behind a write, so an honest push of Sidekiq's can get that error. And two nodes that cannot reach each other refuse a counter that they share.

## Cheaper rules that fail

| Rule | Why not |
|---|---|
| Use the fingerprints that retry records have today | A fingerprint is that of a batch, and two forwarders join one pipeline differently. A record does not say whether its reply was delivered, so a counter would refuse itself. |
| Compare fingerprints only after a death or a start | It covers only lone writes, and not a copy that overtakes the news. It would be one more special case. |
| Refuse every write for a while after a death to which no witness has testified | A copy may come at any time in those 12 s, on any connection of a pool. Three dead nodes would stop the writes of a whole large cluster, and so would each start of a node. |
| Refuse only on connections that are new | A pool resends on an old one. |
| Let a witness testify to its ledger after a long silence | It would cover ioredis, which resends only the end of a pipeline, when its machine loses power. But a node also falls silent when it chooses another witness, and a testimony cannot be taken back, so a healthy cluster would refuse thousands of writes. |
| More witnesses | In a cell of five, three dead nodes stop the groups. The copy then runs after a restart, when the witnesses that it needs have lost their memory. |
