# B1046: a wide write kept the checker running long past `--timeout`

**How it showed.** A model that tested the tools checked a write and a read of 60,000 keys with a limit of 1 s. It had not ended after 15 s.

**Cause.** Several steps went through all of an operation's keys for each of them, and the search looked at its deadline only every 256 moves. Stack dumps showed them one after another: compiling a transaction, looking for deadlocks, noting a clue, finding a lease's keys, trying reads after a move, describing an unanswered write, and explaining the fault.

**Fix.** The search looks at the deadline before each move, and most of those steps now pass over the keys once. The two that only help are bounded: the look for deadlocks, and the explanation, which takes 256 keys and begins with those that the proof needs.
Twelve variants of that history now end within 3 s of their limits, on busy cores.

**Test.** `check.TestWideOperationsDoNotOutlastTheTimeLimit`.

**Cost.** A fault whose proof still has over 256 keys may be called a contradiction, where it had a more exact name.
