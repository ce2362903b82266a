# B3592: the copy of a pipeline was refused one `SADD` at a time

**Found by:** a model that tried to break the fix of [B3440](3440-the-push-that-makes-a-queue.md).

**How it showed.** A pipeline of 5,000 `SADD`s ran in a numbered database, its node was killed, and the client resent it at another. The refusals took 15.6 s, where they had taken 0.03 s before that fix.

**Cause.** The original had added every member. So each batch of the copy began with an `SADD` that would add nothing, only that was refused, and the rest went again. Each round logged the tallies of up to half of what was left.

**Fix.** The rest of a batch is spared once, and is refused whole if it is put off in vain too. The refusals take 0.03 s again. A push of Sidekiq's has one `SADD`, so its job is still queued.

**Cost.** A job behind two `SADD`s that are both in doubt is refused, as it was before B3440 was fixed.

**Test.** `forward.TestTheCopyOfALongPipelineOfSaddsIsNotRefusedOneAtATime` took 200 batches for 200 writes without the fix.
