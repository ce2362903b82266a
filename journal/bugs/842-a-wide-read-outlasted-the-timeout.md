# B842: one wide read kept the checker running long past `--timeout`

**How it showed.** Found by a model that tested the checker, bench and torture. With a read of 60,000 keys and a limit of 5 s, the verdict came after 60 s.

**Cause.** Quoting and explaining the core went through all of an operation's keys once for each of them. So did the validation of a transaction.

**Fix.** Each indexes the keys once. Cutting the explanation short at the deadline would have thrown away a proof that was already made. The search still does work that grows with the square of such a read, but it looks at the deadline.

**Test.** `check.TestAWideReadIsMatchedWithItsLineInOnePass`.

**Cost.** None.
