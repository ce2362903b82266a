# B952: a resent `XREADGROUP` with `NOACK` lost entries of over 4 kB

**How it showed.** A model that tested queues suspected it. In a test of one group, the resend got `UNCERTAIN`, and the group had moved past the entry.

**Cause.** A long reply was kept only if its write removed something. This one removes nothing, but no list of pending entries has what it hands out.

**Fix.** It counts as a write that removes.

**Test.** `group.TestATokenRemembersTheEntriesThatWereReadWithNoAck`.

**Cost.** Such a reply is logged, and kept until its sender says that it has it.
