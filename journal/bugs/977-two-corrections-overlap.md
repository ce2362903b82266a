# B977. The map refused a recovery's plan in which two corrections overlapped

**Found by:** the seeded test of recoveries, once it had merges, in one of 500 seeds.

**How it showed.** A range was to go back to a retired group while one of its slots was being handed on. The plan failed with "slots 12288-16383 cannot be given to group 4".
It was not seen on real processes, where the table of slots is cut for each handoff when that is ordered.

**Cause.** The correction that orders the handoff anew came first and cut the range, and a correction must lie within one range.

**Fix.** A handoff is not ordered anew if another correction withdraws all of it.

**Test:** `TestEachSlotStaysAsNewAsItsBestSurvivingCopy/319`.

**Cost.** None.
