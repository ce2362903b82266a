# B1006: a SORT across slots sent letters of 60 MB

**Who found it.** A model that tested the fixes of commands, on real processes. The fix of B738 caused it.

**How it showed.** One small transaction with a `SORT` made leaders change, and other clients' writes fail.

**Cause.** Each item of 1 MB, times each `GET` pattern, made the name of a key to borrow. A Lend carried them all, and was resent.

**Fix.** A name that is too long for a key is absent everywhere, so it is not borrowed. One round asks for at most 1,024 names of 4 KiB.

**Test.** `group.TestASortAsksForNoKeyThatIsTooLongToExist`.

**Cost.** None.
