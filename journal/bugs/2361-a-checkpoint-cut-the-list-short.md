# B2361: a checkpoint often cut the list of lost writes short

**Who found it.** A model that tested the standby with the audit. It was never in a release.

**How it showed.** The primary was killed at 1,200 writes a second, with a standby that was at most 2 s behind. After 5 of 20 promotions, `rejoin` said that the logs of one or two groups no longer reached back to the cut.
It told the truth and erased nothing, but staff could not have settled those groups' lost sales from the list.

**Cause.** A start forgets the log before each group's checkpoint. Checkpoints go round the groups all the time, and nodes that were founded together go round in step. So some group had often just had one on every node.

**Fix.** A replica rests on a new checkpoint only once the standby has its entries. It waits at most 5 s, and for half a round of log, and the other groups' checkpoints go on meanwhile. To the disk this is only a slow save.

We rejected two other cures by reasoning. A start could keep the entries before a checkpoint, but that changes how every node reads its log. Nodes could begin their rounds at different groups, but that only makes the failure rarer.

**Test.** `TestACheckpointIsHeldBackForTheStandbyButNotForLong` in [restating_test.go](../../internal/core/engine/restating_test.go), and the audit's case P150.

**Cost.** A primary keeps about a second more of log on its disks, and up to 5 s while its standby is down.
