# B62: groups shrank to four while a fifth node waited to come in

Found by fresh seeds of the simulator.

**How it showed.** Seed 3450002156 never settled. Of five nodes, n2 had lost its disk and n5 was to be removed. A sixth joined, and then n4 died for good.
A moment later the groups shrank to n1 to n4, before anyone had missed n4. One was left with two of four voters, for ever.

**Cause.** A newcomer waits 2 s for its cell, and moves were planned without it meanwhile. Four voters can lose only one. The simulator had allowed for two, as five nodes were to stay.

**Fix.** No group begins to shrink while a newcomer waits. The simulator's budget of faults is unchanged.

**Test.** `placement.TestNoGroupShrinksWhileANewcomerWaitsForItsCell`. The seed passes.

**Cost.** A removal from five nodes or fewer waits until no node has joined for 2 s. One that has no successor still leaves four voters.

**Review.** An independent review found that the wait always ends: a newcomer gets its cell after 2 s even if it has died, and can then be removed.
