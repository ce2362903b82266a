# B3403: a line behind the end of the file of users could still be cut

A model that tried to break the fix of [B3084](3084-a-cut-file-of-users.md) added a limited user with release 1.2.0, which puts it behind `# end of users`, and cut that line before its limits. The user got every key.

**Cause.** A file that had both comments was spared the test that other files get.

**Fix.** Every file gets it.

**Cost.** None.

**Test.** `security.TestAFileOfAnEarlierReleaseLoadsUnlessALimitedLineIsCut`.
