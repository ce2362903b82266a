# B181: a cell that had lost three nodes was given a group of two voters

**How it showed.** Once in about 70,000 simulated runs, as seed 918501179 at `e235098a`. The map moved a group from five members to two.

**Cause.** Three nodes had been removed from one of two cells. That pins every group to its cell, and the layout looked for substitutes only while some group was pinned or some node dead.
The simulator's operator then moved each group by hand, which cleared its pin. With the last pin gone, the cell of two looked like any other, and was due a group.
No command of the product is known to clear the pins while a cell is short. But the size of a group should not rest on that.

**Fix.** The layout also looks for substitutes whenever a cell is short.

**Test.** `sim.TestNoMoveLeavesAGroupTwoVoters` is now a scenario, which fails without the fix. The seed passed with the fix alone.
