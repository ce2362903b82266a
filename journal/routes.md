# Leading clients out of the small side of a split

A majority must serve again within 5 s of a split. It did, but that is no use to a client that goes on asking the other side.
[At 1,000 nodes](scale.md#1000-nodes) we saw that the small side named only itself as leader of every group, and taught the Go client to
remember other nodes for a minute. That did nothing for stock clients, or for one of ours that started during the split.

## What happened

We split one zone of three from 15 real processes, for 20 s, with clients that reached both sides. Each client had its default
timeouts, and wrote to each of 60 groups in a loop, resting 0.2 s between writes. Some were running before the split. Others started 6 s into it, knowing only the small side.

It was worse than we thought. **go-redis was not served in all groups until the split ended, whatever addresses it had,** and rueidis took 6.9 s.
No client that started on the small side ever left it.

## A wrong guess

We took the cause to be the names in `CLUSTER SLOTS`, and the cure to be Redis's: go on naming the last leader. That cured our own client and no other.
The node that a client is already using held each request for 2 s and then said `CLUSTERDOWN`. On that error go-redis does not ask for routes, so no
answer to that question can help it. It asks when it is told `MOVED`, or after a minute.

So there are two choices: whom a node that has no majority names, and what it answers. The table has the time until every group had answered a write
sent after the split, the worst of two runs. The options were switches in a build that we did not keep.

| It names | It answers | go-redis | rueidis | Ours | Any, started on the small side | |
|---|---|---|---|---|---|---|
| a live member | `CLUSTERDOWN` after 2 s | never | 6.9 s | 1.1 s | never | as it was |
| the last leader | the same | never | 9.0 s | 1.1 s | never (go-redis) | |
| a member out of reach | the same | never | 6.9 s | 1.0 s | 0.3 s | |
| the last leader | `MOVED` after 2 s | 4.6 s | 4.3 s | 1.0 s | 4.2 s | some writes were still slow after 11 s |
| a member out of reach | the same | 4.4 s | 4.3 s | 1.1 s | 0.3 s | |
| the last leader | `MOVED` at once | 2.4 s | 2.4 s | 1.1 s | 0.3 s | spins |
| a live member | `MOVED` within 0.2 s | 2.5 s | 2.5 s | 1.0 s | 0.5 s | 520 redirections a second, to the end |
| a member out of reach | the same | 2.5 s | 2.3 s | 1.1 s | 0.3 s | strands clients |
| **the last leader** | **the same** | **2.5 s** | **2.5 s** | **1.1 s** | **0.5 s** | |

Two of the stock clients' 2.5 s are the old leader's, waiting to learn the fate of a write that it had already proposed.

- **Spins.** With all three zones apart, each side sends clients to another, and rueidis follows without limit. The same 12 clients drew 283,000
  redirections a second, against 4,500 with the short wait.
- **Strands clients.** A node cannot tell a split from deaths. We killed two zones and brought them back at new addresses. Told only of members out of reach,
  rueidis and our client forgot the survivors, and those that had been given only the dead nodes' addresses never came back. With the last leaders named, all were served within 1.5 s.

## What we chose

A replica with no leader, whose node has no link with a majority of the voters, answers its requests every 0.2 s with `MOVED` to a voter that it cannot reach, each in
turn. If the group has a leader, it is among those. The replica decides this, and not the view, because links are known to be broken after 0.3 s and gossip takes up to 3.5.
A node that does reach a majority holds requests through an election, as before. `SCAN` and `DBSIZE` are about one node, and still get `CLUSTERDOWN`.

The view replaces a leader that is down only if a majority of the members is up. So the small side goes on naming most of the large one, and a client's next question soon goes there.

**That alone kept redis-py from starting,** in a cluster with one cell dead and two serving: it must reach the first node that is named. Nodes that are down
are now listed last. In the split, redis-py 4.3 went from not being served within 12 s to 2.3 s, and ioredis from 4.2 s to 2.1 (one run each).

The Go client's minute of memory is gone, and with it the slower failover past dead nodes. It had none in any row but the first.

`go test ./internal/lab/e2e/... -run FindTheMajority -v` repeats the split. In three runs go-redis took at most 2.3 s, rueidis 2.9 and ours 0.9.

**Whom to name took three tries,** and an independent audit broke the first two. In turn by the clock, the names could fall in step with a client's timeout, and send it to the same
silent node for ever. In turn by request, go-redis resent each command of a pipeline to another node: 89 of 89 pipelines were applied out of order. Now a whole batch gets one name, from rounds
that are each shuffled. That reordered none of 89, and left none of 400 simulated clients stuck.

## What it costs

- **When the majority is really dead, the error is less clear.** A client is sent to a dead node, and reports that it cannot connect, where it used to report `CLUSTERDOWN`. So does one that is itself
  shut in on the small side. Once a majority was started again, all three clients were served within 1.1 s; it had been 0.6.
- **A silent node still costs a stock client its timeout.** With two zones frozen and one of them thawed, go-redis took 7.8 s, before and after.
