# B96: the checker blamed a correct store for two recorders' joined files

**Partly [open](../../docs/known-issues.md).**

**How it showed.** Found by an independent tester of the operator's tools. One recorder finished, and one died with a write in flight. As two files the history was rightly inconclusive. Through `cat` it was *invalid*.

**Cause.** [B19](19-correct-store-blamed.md)'s fix takes a file's greatest watermark as its word on how complete it is. It never looked whether the file's own lines belied that, as `--follow` does.

**Fix.** Before it blames the store, the checker requires that no line was called before a watermark above it. Otherwise the input is unusable, and the error names the line. A valid verdict needs no such trust, and is given as before.

**Test.** `check.TestJoinedFilesOfTwoRecordersBlameNobody`.

**Cost.** A history with a true fault, whose lines were shuffled among its watermarks, now exits 2 and not 1. Delete its watermarks.

The tester also saw that two Jepsen numbers which round to one double are taken as equal. So they are in Clojure, which wrote them; that is left.

**Review.** An independent tester got the right exit status for 40 generated files. If the dead recorder's file comes first, and the other began after its last watermark, the joined file is just what one sound recorder could have written, and is still *invalid*.
`check.TestJoinedFilesOfRecordersThatRanInTurnBlameNobody` shows that, and is marked as expected to fail.
