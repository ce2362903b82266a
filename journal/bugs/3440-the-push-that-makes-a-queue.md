# B3440: a pause just after a queue's first push makes other nodes refuse theirs

This bug is open. It is what is left of [B3420](3420-a-paused-node-loses-sidekiqs-jobs.md).

**Found by:** the model that fixed B3420, by reading. It has not been shown on real processes.

**Cause.** The push that creates a queue does add a member. Another node's `SADD` may be the copy of that, so it needs the first node's word until that write, and the pushes which overlapped it, are settled. If the node pauses or dies before then, the other's whole push is refused.

**What might cure it.** The address could answer only the `SADD` with `UNCERTAIN`, and send the writes behind it, since the set is then as if it had run. That has not been tried.

**Test.** `command.TestThePushThatMakesAQueueHoldsUpNoOtherJob` shows that the batch is put off.
