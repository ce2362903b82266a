# B1561. One flush could empty some slots twice

**Found by:** a model that read the fix of [B1302](1302-a-flush-went-from-group-to-group.md).

**How it showed.** With a scripted leader, one `FLUSHDB` at a forwarder emptied the last slot twice, so a key that was written in between would be deleted.
It did not show in 3,449 flushes on real processes during splits. It needs the end of a range to join the next range while the flush runs.

**Cause.** A part whose range had been divided went on by the new ranges, and did not stop at the end of its own.

**Fix.** Each step is cut off at the end of its part.

**Test:** `forward.TestAFlushEmptiesNoSlotTwiceAfterSlotsHaveMoved`.

**Cost.** None.
