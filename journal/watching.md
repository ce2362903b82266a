# Watching without slowing

## The problem

Operators need waits, rates and what is wrong, most of all while the cluster is broken. It may cost a request next to
nothing, and must work the same with 1,000 nodes.

## Metrics

The usual way is a Prometheus histogram on the request path: two clock readings and several atomic additions a request,
on cache lines that all the loops share. Instead each loop reads the clock once for a connection's batch, counts in plain
integers, and hands them over once a turn. Everything else is read, when scraped, from the status that the node keeps
anyway. The worst case, a request alone in its turn, costs 136 ns (`go test ./internal/server -run '^$' -bench Waits`),
0.3% of an operation's budget; batches share nearly all of that. A scrape at the peak took 5 ms for 605 series.

A node reports its own replicas, and only totals for the cluster. A series for each node on each node would be a million.

Every node reports on the whole cluster, and one that is cut off believes that all the rest are down. So the alerts take
the most hopeful node's word. `promtool test rules` shows that each of them can fire, and that such a node fires none.

## The status page

A page that asked every node would show more, but would hang exactly when nodes do, and turn one viewer into 1,000
requests. So it shows only what its node has heard by gossip. The price is that waits are that node's own, and that the
cluster's rates are coarse.

The node draws it, charts included, from one template; the script only fetches it again. That keeps the wording of
problems in Go, where a table tests it. A browser test kills a node under an open page, brings it back, and then kills the
page's own node, which the page must own up to.

For 1,000 nodes and 4,096 groups (made up, not running), a sentence names six things and counts the rest, the table keeps
ten nodes, and the others become a grid. That fits in 1,280 by 1,420 pixels, and takes 42 ms to draw
(`go test ./internal/monitor -run '^$' -bench Page`), so a drawing is reused for a second, however many are looking.
