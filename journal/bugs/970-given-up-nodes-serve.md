# B970. Nodes that were given up serve until they hear from the cluster

**Open. Found by:** a model that read the journal for losses of which the manual only warned.

**How it shows.** Three of five nodes are lost, and `recover` gives them up. They are then started behind a cut. They elect leaders, and sell a seat that the recovered cluster has sold.
If they can reach the others but only slowly, they serve until the first answer comes.

**Cause.** They are a majority of the old groups. Only another node can tell them of the recovery.

**Why there is no fix.** All that they have and hear is the same as if the other two nodes had died, and three of five must serve then. To wait for a vouch whenever a bare majority starts would cure this,
but three nodes would then no longer come back by themselves, and three that had only been paused would still serve. To have a start wait for every peer would narrow the slow case,
but would delay each start beside a dead machine, and the cut would remain. These were only reasoned through.

**Test:** `open.TestGivenUpNodesServe`, which is marked as expected to fail.
