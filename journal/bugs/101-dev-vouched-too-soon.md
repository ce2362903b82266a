# B101: `tappet dev` vouched for an old founder before its cluster could call

**How it showed.** Found by an independent AI model that tested [B2](02-old-founder.md)'s last fix, which caused it. Two nodes were joined by hand to `dev --nodes 1`. Its directory was then put back to when it was alone,
and its witness deleted. Beside those two, which were up, the node was stranded as one that "has served alone", and dev never got past "Starting". At `58d8208` it had caught up by itself.

**Cause.** dev vouched as soon as the node said that it knew of no other. An old directory never does, until one calls. The vouch began a lineage.

**Fix.** dev gives the nodes 3 s to serve unaided, and then looks at their maps again. The same goes for two nodes. It no longer vouches for nodes that need no word, and says so when it does.

**Test.** `tools.TestDevDoesNotVouchForAnOldFounderAmongItsCluster`.

**Cost.** After a reboot, dev resumes one node 1 s later, and two nodes 3 s later.

**What that left.** If the other two were stopped, dev vouched, and the node served its past. That is [B111](111-dev-vouched.md), whose fix replaces this one: dev never vouches.

**Review.** An independent AI model resumed 15 clusters with old, wiped, paused and grown nodes, and saw no stale read. It found the simulator's changed judges as strict as before, but for the wait after a lost witness.
