# B931: a feed lacked an entry if an MSET across groups named a key twice

**Who found it.** `group.TestItMakesNoDifferenceInWhichGroupAKeyLies`, when it was new. It was not shown on real processes.

**How it showed.** `MSET a 1 b 2 a 3` gave the feed of `a` two entries if `b` was in its slot and had a feed, and one entry if `b` was in another group. The last value was right in both.

**Cause.** Writes in a row to one key are one edit, and only keys that have feeds in the same group can break the row.

**Fix.** Each pair of such a command is an edit of its own.

**Test.** `group.TestAFeedHasEachValueThatAnMSETGivesAKey`.

**Cost.** A savepoint for each pair after the first, which was not timed. `MSET a 1 a 2` now makes two entries, and not one.
