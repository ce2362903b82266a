# B3440: a pause just after a queue's first push made other nodes refuse theirs

**Found by:** the model that fixed [B3420](3420-a-paused-node-loses-sidekiqs-jobs.md), by reading. It has not been shown on real processes.

**Cause.** The push that creates a queue does add a member. Another node's `SADD` may be the copy of that, so it needs the first node's word until that write, and the pushes which overlapped it, are settled.
If the node paused or died before then, the other's whole push was refused, and Sidekiq's scheduler had already taken the job out of its set.

**Fix.** Only the `SADD`'s reply is in doubt, which is 1 for a copy and 0 for another call. The set is the same either way. So if the leader has said that the `SADD` would add nothing, the address gives only that `UNCERTAIN`.
It sends the rest of the batch afresh, and the leader judges that by its own tallies. So another job is queued, and the copy of a job is still refused.

| Other option | Why not |
|---|---|
| The leader runs the batch, and gives the `SADD` an error. | It cannot know whether the rival would vouch, so a healthy cluster would give that error too. |
| The address answers 0 if the job behind the `SADD` has no rival. | The first node may have died before it sent that job, so the `SADD` may still be a copy. Its tally would have to say what followed it, and the guard is to get no more kinds of mark. |
| The leader runs it, and answers 0. | A caller that uses the reply to drop duplicates would drop its own work. |

**Cost.** Sidekiq still logs an error for such a push, and `perform_async` raises one, although the job is queued. The copy of a push now takes two inquiries before it is refused.

**Test.** `forward.TestThePushThatMakesAQueueHoldsUpNoOtherJob` failed without the fix. It replaces the marked test of that name in package command, which required the leader not to put the batch off. The leader must do so, as the table says.
