# B852: A newcomer that could never become a voter said that it was ready

A model that tested the core found this. A fourth node joined on a volume of 2 MiB. Two groups began to move onto it and never finished, and its `/readyz` answered 200 all the while.

**Cause.** Readiness was judged group by group, and a group that is still arriving is excused.

**Fix.** A node whose disk is full is not ready, whatever groups it has.

**Test.** `cluster.TestANodeWithAFullDiskIsNotReadyEvenWithNoGroups`. The tester's script waited for a move to stick, which [B853](853-full-disk-stops-all-repairs.md)'s fix prevents,
so we ran a copy that asks `/readyz` whether or not a move has begun.

**Cost.** None.
