# B1000: a consumer was told that a stream had no pending entries

**How it showed.** A model that tested the fixes of commands found it. A consumer with 20 MB pending in one stream read its pending entries of two, with no `COUNT`. The second came back empty, which says that nothing is left to recover.

**Cause.** The fix of [B790](790-reader-never-resumes.md) fills such a reply stream by stream, so the first left no room for the second.

**Fix.** `XREADGROUP` first keeps room for one pending entry of each stream. If even those do not fit, the reply is refused.
An even share for each stream would have been simpler, but would cut short replies that fit whole.

**Test.** `command.TestAConsumerWithNoCountIsShownSomePendingEntryOfEachStream`.

**Cost.** With no `COUNT`, each group is looked up twice.
