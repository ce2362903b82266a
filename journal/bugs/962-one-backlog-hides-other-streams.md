# B962: a backlog in one stream hid the next from a reader with no COUNT

**How it showed.** A model that tested the fix of [B1000](1000-pending-entries-look-absent.md) found it. While one stream was 16 MiB behind, `XREAD` left out the next, as if that had nothing new. So did `XREADGROUP` with `>`.

**Cause.** The reply was filled stream by stream, and room was kept only for pending entries.

**Fix.** Room is first kept for one new entry of each stream. If even those do not fit, the later streams are left out, since a refusal would shut the reader out for good.

**Test.** `command.TestAReaderWithNoCountIsShownEachStreamThatHasRoom`.

**Cost.** Such a read of several streams looks at the first entry of each once more.
