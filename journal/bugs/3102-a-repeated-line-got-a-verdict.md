# B3102: a file with a line too many got a verdict

**How it showed.** A model that tested the programs that give verdicts saved one line of a history twice. The checker blamed a correct store, and passed an increment that had run twice, though the last watermark had the right count.

**Cause.** For a single file, it looked only for too few operations. A follower that had found a fault also read ahead without noting the count that it came to, so it could miss too few as well.

**Fix.** Any difference from the last watermark's count makes the check inconclusive, and reading ahead takes note of that count. A follower still reports a fault at once if the recorder has not ended.

**Test.** `check.TestAFileWithALineTooManyGetsNoVerdict`.
