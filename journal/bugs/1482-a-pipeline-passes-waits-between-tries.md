# B1482: a pipeline could still pass waits that were between their tries

This is what [B1473](1473-only-the-first-wait-kept-its-place.md) left.

**How it showed.** A model that tested that fix had five waits end their tries as one pipeline pushed five items and sent `LPOP`. At round trips of 20 ms, the `LPOP` got an item in 11 cases of 100. Nothing was lost.

**Cause.** There were two. The pipeline was sent apart only if the first in line was absent. With that mended, 3 or 4 cases of 100 still failed, and each had taken one round trip, so it had not been sent apart.
A try that has run out is ended only by the next tick. A pipeline that came before that tick found nobody absent. Its first push woke that waiter, which found nothing and left, and the rest of the batch passed it.

**Fix.** Any absent waiter counts, and so does one whose try has run out.

**Test.** `group.TestAJoinedPipelineDoesNotPassAPopWhoseTryHasJustRunOut`. On real processes, none of 600 cases then failed, and we deleted the script.

**Cost.** A joined pipeline that changes a key with waiters looks at up to 256 of each line.

**What is left.** This bug is open. A model that checked the changed tests had the script put back. It then failed 3 to 8 cases of 100, in six runs of six. It passes just before `d87c1cef`, which keeps popped items for B711, and fails on each of the 20 builds that we tried from there on. How that change does it is untraced. The loss that it prevents is worse, so it stays, and `open.TestPipelinePassesWaitsBetweenTries` is marked.
