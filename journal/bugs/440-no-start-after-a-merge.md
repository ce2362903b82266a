# B440: no node could start once a group had been retired

**How it showed.** Ten nodes shrank to five, and nodes were killed while 40 groups merged into 20. The last one refused to start, saying that its cluster had two nodes. No data was lost. No release had the bug.

**Cause.** A start refuses a map in which some group has fewer than three members, and a retired group has none.
The simulator's machines skip that check. The test on real processes called `e2e.Restart`, which starts only the nodes that are down, so it restarted none.

**Fix.** The check passes over retired groups.

**Test.** `growth.TestIdleGroupsMergeAndTheClusterStaysWhole` now kills every node first, and fails without the fix.
