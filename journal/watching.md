# Watching without slowing

## The problem

Operators need waits, rates and what is wrong, most of all while the cluster is broken. It may cost a request next to
nothing, and must work the same with 1,000 nodes.

## Metrics

The usual way is a Prometheus histogram on the request path: two clock readings and several atomic additions a request,
on cache lines that all the loops share. Instead each loop reads the clock once for a connection's batch, counts in plain
integers, and hands them over once a turn. Everything else is read, when scraped, from the status that the node keeps
anyway. The worst case, a request alone in its turn, costs 136 ns (`go test ./internal/front -run '^$' -bench Waits`),
0.3% of an operation's budget; batches share nearly all of that. A scrape at the peak took 5 ms for 605 series.

A node reports its own replicas, and only totals for the cluster. A series for each node on each node would be a million.

Every node reports on the whole cluster, and one that is cut off believes that all the rest are down. So the alerts take
the most hopeful node's word. `promtool test rules` shows that each of them can fire, and that such a node fires none.

## One judgement

Readiness, the metrics and the page each worked out a group's health from who was up, and `tappet status` from who answered
heartbeats. A node with a full disk is up, and answers. An independent review filled the disks. Five nodes on 32 MiB memory file
systems (`mount -t tmpfs -o size=32m`), with no client:

| Disks full | Before | Now |
|---|---|---|
| two | `/readyz` 200 on all, no group at risk | 503 on those two, 61 groups at risk, and `/ok-to-stop` 503 on the other three |
| five | "60 of 60 groups serve", exit 0 | "0 of 60", exit 1, every `/readyz` 503 |

| Option | Verdict |
|---|---|
| Gossip each node's ailments, and count as before | Each new way to be sick needs a new case. It cannot see one bad link, a voter that is far behind, or a joint configuration |
| Write a canary to each group every second | The truest answer to "can it commit?", and none to "how many can it lose?". An idle cluster would never stop writing |
| The leader says it (`consensus/margin.go`) | Chosen. It already hears every acknowledgement, and already gossips a claim |

The leader's main test names no cause: twice a second it notes the end of its log, and a voter that has not acknowledged that half
a second later does not count ([longer where most are slow](bugs/78-slow-voters-not-counted-on.md)). So too for rounds of confirmation. That covers hung disks, congested links and catching up alike. An idle log
shows nothing, so a node also measures its free space each second, and says in its frames when there is none. A disk that hangs while
nothing is written stays unseen; only the canary would find it.

The word is a verdict, a number and a list of nodes, with no index or time in it. So it changes only when the group's health does, and
a healthy cluster gossips no more often than before (`TestMarginIsSteadyUnderLoad`).

**A wrong guess:** that a voter which cannot keep up stays behind. In the simulator, one behind a link with a fifth of the rate that it needed was
level again after each snapshot. A script that asks until it hears yes would have found that moment. Now a late voter is no spare for 1.5 s.
It still counts towards committing, or a group that had just recovered would be called stopped.

**Torture** compares what every node says with the probes' writes, half a second at a time. The first version passed a build whose leaders
ignored their voters' disks: it credited a write to the moment when it was sent, and those sent late in an outage wait and then succeed.

**The simulator** checks each leader's word ten times a second: it may not say that it commits while a write has waited 1.5 s, nor for 3 s that it cannot
while reads and writes are prompt. At first that looked at writes alone, and one seed in 1,500 accused a leader that was right: its confirmations were withheld, and every read failed.

**Readiness cannot be the signal for a restart.** With two of five dead, the other three must not be stopped. Were they unready for that, a load
balancer would drop the only nodes that serve. So there are two questions, and `/ok-to-stop` is the second. Its test runs the script out of
`docs/operating.md`, and keeps each node down until every group has taken a write without it.

**At risk includes stopped.** The alerts take the lowest count, and a node that is cut off used to count no group at risk, since to it all had stopped.

## The status page

A page that asked every node would show more, but would hang exactly when nodes do, and turn one viewer into 1,000
requests. So it shows only what its node has heard by gossip. The price is that waits are that node's own, and that the
cluster's rates are coarse.

The node draws it, charts included, from one template; the script only fetches it again. That keeps the wording of
problems in Go, where a table tests it. A browser test kills a node under an open page, brings it back, and then kills the
page's own node, which the page must own up to.

For 1,000 nodes and 4,096 groups (made up, not running), a sentence names six things and counts the rest, the table keeps
ten nodes, and the others become a grid. That fits in 1,280 by 1,420 pixels, and takes 42 ms to draw
(`go test ./internal/ops/monitor -run '^$' -bench Page`), so a drawing is reused for a second, however many are looking.

## Figures that were not known

Trials as an operator found that 0 stood for "not known" in many places. At 2,000 writes a second over 60 groups, the page and `tappet status`
both said 0 operations a second. They showed the load that places leaders, which is reported only once it has moved by 100 a second. A stopped group
showed `LIVE 0/5` and `KEYS 0` while two voters held its data, which invites wiping them. `CLUSTER INFO` counted its slots as ok whenever
clients were routed to a node that was up. And a leader that status could not ask was said to be unable to commit.

| Option for the rates | Verdict |
|---|---|
| Drop the thresholds of the load that places leaders | Every node would report every 5 s: 200 reports a second at 1,000 nodes, by arithmetic. A new leader also borrows that figure from the last one, which is a guess |
| Have `tappet status` read the counters twice | Exact, but it adds a wait, and does nothing for the page |
| Gossip a second, measured rate | Chosen (`view/rates.go`). One window serves all of a node's groups, and grows with the cluster, so that it adds at most 20 reports a second. An idle cluster adds none. At 1,000 nodes the figure is a mean over 50 s; the cost there was not measured |

Every other figure now has a value for "not known". A stopped group shows the voters that answered, and status names those that hold its data.
Its keys stay unknown: a survivor's count may be behind, and would look like a loss.

`CLUSTER INFO` goes by the leaders' word, like the other signals. It still says `cluster_state:ok` while any group commits, as Redis does with
`cluster-require-full-coverage no`. On `fail`, ioredis sends nothing at all, so one lost cell would keep new clients from every sound one.
