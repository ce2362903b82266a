# B1482: a pipeline can still pass waits that are between their tries

This bug is open. It is what [B1473](1473-only-the-first-wait-kept-its-place.md) left.

**How it shows.** A model that tested that fix had five waits end their tries as one pipeline pushed five items and sent `LPOP`. At round trips of 20 ms, the `LPOP` got an item in 11 cases of 100. Nothing is lost.

**Fix, in part.** The pipeline was sent apart only if the first in line was absent. Now any absent waiter counts, but 4 cases of 100 still fail. Their cause has not been traced.

**Test.** `open.TestPipelinePassesWaitsBetweenTries`, marked as expected to fail.
