# B3650: `standby promote` saw only nine of the primary's nodes

**Who found it.** A model that tested the operator's tools.

**How it showed.** A primary of 15 nodes lost its first two cells. `promote --primary-is-stopped` exited 0 with the third in reach, and both sites then sold one seat.

**Cause.** A site told the other only its first nine addresses. The cell that was left had no group 0, so it greeted nobody either.

**Fix.** A site keeps all of the other's addresses. `promote` asks them all, and the new primary greets them all each second. Three nodes of each cell would not do, since only a node that hears of a later era stops.

Every call names its sender's addresses, and at 1,000 nodes those take 20 kB. So calls still carry nine. The whole list comes with each answer about a cut, and a steward asks one node for it in each round of greetings. A node that starts still greets nine.

The tester's script chose a cell that the standby did not know, and there is none now. We ran it with the first nine addresses in place of those, and `promote` refused.

**Cost.** A steward makes one call a second for each node of the other site, where it made at most nine.

**Test.** `standby.TestASiteFindsAnyNodeOfALargeOne`.
