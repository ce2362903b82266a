# B3822: woken moves and transactions waited for each other on a healthy cluster

**How it showed.** A model that tested the latest fixes found it. Workers moved jobs with `BLMOVE` along five lists in different groups, while two clients ran transactions on all five. With no fault, 5 requests in 10 s and 4 in 20 s failed after 1.7 s. A denser load had 17 and 32 errors in 8 s. No job was lost, and no release has this bug.

**Cause.** The fix of [B1360](1360-a-slow-move-is-overtaken.md), in 961d0ffb, let a claim stop Lends for up to 4.5 s. A claim counts as older than every request, while the move that owns it is younger than all. So the rule that the older waits for the younger does not order these waits.
Only the claim's lapse after 500 ms had ended a cycle of them, and now a request's deadline came first.

**A wrong guess.** Our first test had one move, and one transaction that borrows both of its lists. It passed with the bug, since a request that asks two groups is declined by a claim and gives its loans back. We did not trace which waits close the cycle in the random test that does fail.

**Fix.** 4d01ea47 undoes that fix, since we could not show that longer claims close no cycle. It also restores two tests that the fix had eased.

**Cost.** B1360 is open again. Such a cycle can still last for 500 ms, as it did before.

**Test.** `group.TestWokenMovesAndTransactionsOnTheirListsDoNotWaitForEachOtherForLong`. Before the change, a transaction ran out of time with the first seed. After it, 150 seeds passed, of which the test keeps ten.
