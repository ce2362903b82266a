# B960: transactions in one millisecond got the same `TIME`

**How it showed.** A model that tested the fixes of commands saw three pipelined transactions get the same microseconds from `TIME`.

**Cause.** The fix of B774 counts the microseconds up only for scripts.

**Fix.** Each transaction counts them up too, as does each request of a joined batch.

**Test.** `command.TestTransactionsInOneMillisecondSeeDifferentTimes`.

**Cost.** None.
