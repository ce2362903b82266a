# B350: a subscriber crashed a node that had no cluster yet

**How it showed.** In the audit's case of feeds and channels while disks deceive, a wiped node crashed each time that it was started, since subscribers kept coming back to it. No data was lost. No release had the bug.

**Cause.** A subscription makes the node dial the leaders, and it took their addresses from a view of the cluster that it did not yet have.
Other commands are refused before they get that far.

**Fix.** Such a node has no addresses to dial. The attempt fails, and is repeated until the node has joined.

**Test.** `publishing.TestASubscriberMayComeBeforeItsNodeHasACluster` fails without the fix. It also requires that the early subscribers get messages afterwards.
