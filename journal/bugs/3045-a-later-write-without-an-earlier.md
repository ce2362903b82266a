# B3045: a restored second has a later write without an earlier one

This bug was fixed in two steps: first for the proxy and plain addresses, and then [for every client](../ordered-cuts.md).

**How it shows.** A model that tested the archive showed it on release 1.2.0. A restored second has a connection's ticket, and lacks its earlier payment.

**Cause.** Nothing carried a mark from one node to the next, so a cut could fall before the first write and after the second.

**First fix.** A reply to a forwarder's batch now has its group's mark, if that is higher than the one that the batch brought. The forwarder sends the highest with each later batch.
A mark that was never issued would end every cut up to it, and any client may send a batch. So nodes sign marks, with a key that is made of the archive's secret and the name of its history. A mark of another history or site is passed over, and replaced.
The script that showed the bug restored payment 28 with ticket 33 just before the fix, and found no such second after it.

| Other option | Why not |
|---|---|
| The node holds a request until it has heard the mark from group 0, and signs nothing. | A node that cannot hear the sealer would stop serving, and the archive must not stop the store. |
| Marks travel in the nodes' frames. | The second leader mostly hears in time, and the script might pass. But no commit needs that leader, least of all one in another cell. |
| A seal is sent once on each connection. | The batch that has it may be refused unread. To send it each time needs no state. |

**Cost.** While the archive is on, each batch of a forwarder is 41 bytes longer, and a node compares those with the last. A forwarder goes on sending its last seal once the archive is off. The time was not measured.

**Second fix.** A Redis Cluster client takes nothing from one node to the next. We first wrote here that only two cures exist: to hold replies until all leaders have the mark, or to cut by clocks, which a wrong clock would tear. That was wrong.
A mark can be announced ahead, and fall due at one instant, so that clocks decide only the order of separate writes. [The decision](../ordered-cuts.md) has the design and its cost. Seals stay, since they also keep a loose cut in order for a forwarder's clients.

**Tests.** `front.TestAGroupHearsOnlyTheMarksThatItsHistoryHasSealed` and `forward.TestEachBatchCarriesTheHighestMarkOfTheRepliesBeforeIt` are for the first fix.
For the second there are `sim.TestCutsKeepTheOrderOfAClientThatCarriesNoMark`, `sim.TestCutsThatANodeHearsOfLateAreLoose`, and `open.TestLaterWriteWithoutEarlier`, which is the script with the two leaders' cluster addresses.
That script now passes over a time that the restore calls loose, and fails if more than 4 of its 19 are.
