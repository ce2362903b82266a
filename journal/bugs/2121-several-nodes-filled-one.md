# B2121: several busy nodes gave groups to the same idle one

**How it showed.** In an overloaded cell, a rush left node 2. Within 41 ms three other nodes each gave it their costliest group, and it then had twice its share, with more moves to undo that.

**Cause.** Each node decided by its peers' last reports. A group that has just moved shows in nobody's report for about a tenth of a second.

**Fix.** A node's report says that it has just given a group away, and its peers make no move until that is over.

**Test.** `leading.TestOnlyOneNodeAtATimeFillsAnEmptyOne`.

**Cost.** A second busy node waits 120 ms for its turn. Two nodes whose ticks fall within a round trip of each other can still move together.
