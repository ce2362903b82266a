# B833: a history that was cut off was called valid

**How it showed.** Found by a model that tested the checker, bench and torture. `my-test | tappet check --follow -` exited 0 when the test had crashed midway.

**Cause.** The missing final watermark only kept the checker from blaming the store.

**Fix.** Files and streams both end in `conclude`, which calls such a history inconclusive. It is not unusable input, because a fault before its last watermark still counts.

**Test.** `check.TestAHistoryThatIsCutOffNeverPasses`.

**Cost.** A recorder that writes watermarks must write the final one.
