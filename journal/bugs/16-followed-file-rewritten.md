# B16: `check --follow` passed a bad history whose file was rewritten

Found by an independent review of `8d8a9ea`.

**How it showed.** A file was emptied and written anew while it was followed, as `my-test > FILE` does. The verdict was valid, though the file had a stale read.

**Cause.** The follower read on from its old offset, so it judged the start of one run, alone or joined to the end of another.

**Fix.** [tail.go](../../check/tail.go) keeps a digest of all that it has read, and reads it again before it says valid or invalid. Looking at the size is not enough,
since a file can be emptied and filled between two looks. A file that differs, has shrunk, or has lost its name to another is unusable: exit 2.

**Test.** `check.TestAFileThatChangesUnderItsFollowerGetsNoVerdict`, which has the reproduction's two cases, and three more.

**Cost.** A followed file is read twice, which delays the verdict. Pipes, which `bench` and `torture` use, are not affected.

**Review.** An independent review read the follower for a verdict that escapes the second reading, and found none. If the time limit passes during that reading, the verdict is inconclusive.
