# B709: large writes that were shut out had no deadline

**How it showed.** A model that tested clients paused a majority for 5.5 s. Sixteen of forty lone pushes of 256 KiB ran twice.

**Cause.** A command that waited for the window of large commands had no clock, and ran after go-redis had resent it.

**Fix.** Its time counts from its arrival, as for [B704](704-a-pipeline-had-no-deadline.md). A timer wakes its connection, and it is refused without needing room.

**Test.** `forward.TestALargeWriteThatIsShutOutRunsOutOfTime`.

**Cost.** An overload of large writes now gives errors after 1.6 s.
