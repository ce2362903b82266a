# B846: a rising counter of 1,000 operations stayed undecided

**How it showed.** Found by a model that tested the checker, bench and torture. 200 clients added 1 to 5, and no addition said what it had made. There was no verdict in 20 s.

**Cause.** Each read can be made of many subsets of the additions in flight, and the search tells all of those apart.

**Fix.** When it runs out of effort on such a key, `OrderBySums` searches over how many of each amount have been taken. That can miss an order, so it never refutes, and the replayer verifies what it finds.

**Test.** `check.TestACounterIsDecidedThoughNoAdditionSaysWhatItMade`, whose two histories of 15,000 operations in all took 0.08 s.

**Cost.** A second, small search. A faulty counter of this kind may still be inconclusive.
