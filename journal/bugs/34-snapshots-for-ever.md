# B34: a follower took snapshots for ever

Found by an independent review of `8d8a9ea`.

**How it showed.** In a busy group, a follower that could take entries several times as fast as they were written never caught up.

**Cause.** The leader kept the log that follows a snapshot only until the follower had acknowledged the first entry of it.
It then trimmed the rest, which the follower still needed, and so sent another snapshot.

**Fix.** The leader keeps all that the follower lacks, until the ordinary length of the log covers that, or the follower falls silent.
The old allowance, 8 MiB for each group, had no bound for the node. There is now one for all groups together: 32 MiB and half
the size of the data, and nothing while the node is short of memory. Groups draw on it in order, so that some always finish.

**Tests.** `sim.TestAFollowerTakesSnapshotsForEver`, `engine.TestTheLogThatIsKeptForCatchingUpIsBoundedForAllGroupsTogether`.

**Cost.** That memory, while a follower catches up. A group that logs more than the whole allowance during one transfer still needs another.

**Review.** An independent review read what a follower with a hung disk does to the allowance. It holds its share until the allowance is used up, and its groups then let go for good,
so memory stays bounded. If those groups fall idle first, their share stays taken until that follower is mended or stopped, and another may need further snapshots meanwhile.
That was left: to let go whenever a disk stalls would bring back this bug for a follower that stalls as it saves a snapshot.
