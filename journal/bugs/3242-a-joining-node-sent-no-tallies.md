# B3242. A node with an empty disk took writes without tallies

**Found by:** a model that recorded resent writes under faults.

**How it showed.** With unlimited patience, a write was resent to a node that had yet to join. Six of six ran twice.

**Cause.** A node with no map counted as one whose format level has no tallies. The write waited for the start, and then left with none.

**Fix.** Such a write is opened all the same, and the level is looked at when its batch leaves.

**Cost.** None.

**Test.** `forward.TestAWriteThatAwaitsTheStartHasATally`.
