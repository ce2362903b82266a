# B2120: once a node had a backlog, its helpers stopped helping

**How it showed.** One node of eight cores that was offered 250,000 requests a second answered 125,000, with five cores idle, and never recovered. In a profile the loop ran 87% of the groups' tasks, and the helpers mostly spun.

**Cause.** The loop wakes its helpers early in a turn, and they waited 0.3 ms for the tasks. One that had given up took that turn's tasks for done, and was not woken again.
A backlog is first sorted, which takes longer than that. So a node lost its helpers just when it had fallen behind.

**Fix.** Helpers are woken again when the tasks are ready, and join any that they have not seen. The backlog is also cheaper to sort, and makes a turn take in less.

**Test.** `loop.TestAHelperJoinsATurnThatItHasStoppedExpecting`.

**Cost.** None that we could measure.
