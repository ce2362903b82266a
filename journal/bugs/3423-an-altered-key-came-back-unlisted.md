# B3423: a sold seat came back as a hold, with no word

A model that tried to break the fix of B3033 sent `PERSIST`, `SREM` or `LPOP` between `--at` and a deploy's `DEL`. `restore --changed-until` put each key back as it was at `--at`, listed none, and exited 0.

**Cause.** A key was listed only if it had been given data in between. A new expiry or a removed element did not count.

**Fix.** Any change before the key went has it listed, and the status is then 3.

**Cost.** If the deploy itself emptied a collection bit by bit, that is listed too, since nothing tells its removals from a sale's.

**Test.** `replay.TestAKeyThatWasAlteredBeforeItWentIsListed`.
