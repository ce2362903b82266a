# B3045: a restored second has a later write without an earlier one

This bug is fixed for the proxy and for plain addresses. It is open for Redis Cluster clients and the Go client.

**How it shows.** A model that tested the archive showed it on release 1.2.0. A restored second has a connection's ticket, and lacks its earlier payment.

**Cause.** Nothing carried a mark from one node to the next, so a cut could fall before the first write and after the second.

**Fix.** A reply to a forwarder's batch now has its group's mark, if that is higher than the one that the batch brought. The forwarder sends the highest with each later batch.
A mark that was never issued would end every cut up to it, and any client may send a batch. So nodes sign marks, with a key that is made of the archive's secret and the name of its history. A mark of another history or site is passed over, and replaced.
The script that showed the bug restored payment 28 with ticket 33 just before the fix, and found no such second after it.

| Other option | Why not |
|---|---|
| The node holds a request until it has heard the mark from group 0, and signs nothing. | A node that cannot hear the sealer would stop serving, and the archive must not stop the store. |
| Marks travel in the nodes' frames. | The second leader mostly hears in time, and the script might pass. But no commit needs that leader, least of all one in another cell. |
| A seal is sent once on each connection. | The batch that has it may be refused unread. To send it each time needs no state. |

**Cost.** While the archive is on, each batch of a forwarder is 41 bytes longer, and a node compares those with the last. A forwarder goes on sending its last seal once the archive is off. The time was not measured.

**What is left, and why.** A Redis Cluster client takes nothing from one node to the next. Suppose that one leader has logged a mark, and another has yet to hear of it. A write that the second gets now may follow one that the first has answered, or not, and it sees the same in both cases.
So there are only two cures. The first leader can hold its replies until all have the mark, so that each cut delays writes by the slowest round trip, and a cut-off leader costs either service or cuts. Or cuts can go by clocks, so that a wrong clock tears them. Neither was built.

The Go client could carry seals, but it sends plain commands with no number, and would need a way to ask for them. That was not built either.

**Tests.** `front.TestAGroupHearsOnlyTheMarksThatItsHistoryHasSealed` and `forward.TestEachBatchCarriesTheHighestMarkOfTheRepliesBeforeIt`.
The script that is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go) now uses the two leaders' cluster addresses, where the bug still shows.
