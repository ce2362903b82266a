# Three sites

## Who leads after a site is lost

**The problem.** With nodes placed 2+2+1 and round trips of 10 to 30 ms, a model cut off the main site at the peak. The three survivors then led 0, 16 and 5 groups for the whole outage.
Every survivor's vote is needed, so the longest log wins, and that is in the site nearest to the lost one. The map still preferred the lost nodes, so nothing moved afterwards.

| Option | Why it was or was not chosen |
|---|---|
| Order the candidates by zone | A far node's log is shorter under load, so it loses whatever its turn. It would only delay the winner. |
| Each leader works out the best successor from the peers that it hears | It needs no map. But two nodes that hear different peers would pass a group back and forth every 2 s. |
| The controller changes the preferred leaders | Every reboot would then undo the balance, which takes 11 s and a new map for each group to restore. |
| **The controller names a stand-in beside the preferred leader** | All nodes agree, and the groups go back as they always did. Only a group that is badly placed gets one, so the loss of one node seldom changes the map. |

These were judged on paper, and only the last was built. It costs a badly placed group one handover, about 2 s after its election.
`BenchmarkSites` showed a slowest request of 58 to 107 ms during those handovers. Torture's `lost-site` was run once alone: it kept every promise, and no group went over 833 ms without a write.

## Reads behind other callers' writes

**The problem.** With leases and local leaders a read took 0.4 ms, but 12.8 once the same Go client also wrote. A node answers a connection in order, and the client shared one connection among all callers.

More connections only make that rarer, and a model had measured 1.4 ms with 64. So reads now have links of their own, and lanes of their own, or an election would mix them with writes again for 3 s.
The client could not tell whether `Send` writes, and may not import the table of commands. It now has a list of names that a test compares with that table. The list only chooses the link, so a mistake in it costs time and nothing else.

| `BenchmarkSites`, one run each on four shared cores | Median read, ms | p99 | Median write |
|---|--:|--:|--:|
| Leases, one link | 14.8 | 23.3 | 15.8 |
| Leases, reads apart | 1.2 | 8.7 | 15.7 |
| No leases, one link | 15.8 | 26.0 | 16.0 |
| No leases, reads apart | 14.9 | 26.7 | 15.5 |

A run on less busy cores gave 0.5 ms with reads apart. The cost is smaller batches. These runs of `tappet bench --nodes 3 --cores-per-node 4 --seats 200000 --duration 5s` took turns, at 150,000 requests a second with no distance.

| | Median read, ms | Write p99 | Nodes' µs a request | Generator's µs |
|---|---|---|---|---|
| One link | 2.22, 2.24, 2.25 | 17, 12, 16 | 19.2, 20.3, 20.1 | 14.1, 14.5, 14.6 |
| Reads apart | 1.88, 1.89, 1.89 | 16, 16, 42 | 20.4, 20.3, 20.0 | 15.8, 15.9, 15.8 |

So the client pays about 1.4 µs a call. We did not trace the p99 of 42 ms. Other programs were using the disk, and the reads of that run had 19.
