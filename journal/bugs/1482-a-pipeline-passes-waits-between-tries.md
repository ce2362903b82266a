# B1482: a pipeline could still pass waits that were between their tries

This is what [B1473](1473-only-the-first-wait-kept-its-place.md) left.

**How it showed.** A model that tested that fix had five waits end their tries as one pipeline pushed five items and sent `LPOP`. At round trips of 20 ms, the `LPOP` got an item in 11 cases of 100. Nothing was lost.

**Cause.** There were two. The pipeline was sent apart only if the first in line was absent. With that mended, 3 or 4 cases of 100 still failed, and each had taken one round trip, so it had not been sent apart.
A try that has run out is ended only by the next tick. A pipeline that came before that tick found nobody absent. Its first push woke that waiter, which found nothing and left, and the rest of the batch passed it.

**Fix.** Any absent waiter counts, and so does one whose try has run out.

**Test.** `group.TestAJoinedPipelineDoesNotPassAPopWhoseTryHasJustRunOut`. On real processes, none of 600 cases then failed, and we deleted the script.

**Cost.** A joined pipeline that changes a key with waiters looks at up to 256 of each line.

**It came back.** A model that checked the changed tests had the script put back. It passed just before `d87c1cef`, which keeps popped items for B711, and failed 3 to 8 cases of 100 on each of the 20 builds that we tried from there on.
We printed every run of every waiter at the leader, and found two more causes.

1. The confirmation of a pop, which that commit added, woke the first waiter of every line in its group. It was meant to be exempt, like a receipt and the voiding of a token.
   But the exemption used a helper that matches only commands about a whole group, so it had never worked for any of the three. A waiter that is woken between its tries claims its key.
2. A waiter whose try ran out while another had claimed the key was held like a new request. It thereby left its line, and came after the pipeline that was already held there.

The second is the wrong answer, and the first only made it common. A wait that times out also wakes its line.

**The second fix.** Such a waiter stays in line until the claim has ended, for 500 ms at most, and what is said about tokens wakes nobody.
The script failed 8 and 6 cases of 100 before. With only the waiter's fix it failed none in three runs, and with both none in three more, so we deleted it again.

We did not build the other design, in which a wait's next try begins before the last has ended. Two tries with different tokens could then both pop, so the leader would have to chain their tokens, and through a change of leader too. That is a change to what is acknowledged, for a fault of fairness.

**Test.** `group.TestAPopWhoseTryRunsOutBehindAClaimKeepsItsPlace`, `group.TestWhatIsSaidAboutTokensWakesNobody` and `sim.TestAPipelineDoesNotPassWaitsBetweenTheirTries`.

**Limits.** As since [B1401](1401-a-wait-left-its-line.md), a place is kept for 500 ms, and only for the first 256 of a line.
