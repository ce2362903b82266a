# B511: scrubbing called a sound log damaged

**How it showed.** A model's audit met it in the simulator's random runs with scrubbing. It was a false alarm, and no data was lost. No release had the bug.

**Cause.** A full disk cut a frame's write short within its padding. The next start took that frame, since all its data was there, but the rereading wanted its whole last block.

**Fix.** The rereading accepts a short last block that holds all of its frame.

**Test.** `wal.TestAFrameThatLacksOnlyPaddingIsNotDamaged`
