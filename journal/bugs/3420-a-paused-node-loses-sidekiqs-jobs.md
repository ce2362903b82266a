# B3420: a pause of one node makes Sidekiq lose jobs at another

**Found by:** a model that tried to break the fixes for job queues.

**How it showed.** A node paused for 1.3 s, three times. Sidekiq lost over 20 of 300 scheduled jobs at a healthy node. Release 1.2.0, which has no tallies, loses none.

**Cause.** Every push is `SADD queues default` and an `LPUSH`. A batch was put off if any of its writes was contested, and the paused node had that `SADD` open and could not vouch. So the push was refused, after the scheduler had taken the job out of its set.

**Fix.** The leader passes over an `SADD` that adds nothing, if no equal write that is open has added anything. [The spec](../../spec/tallies.md#a-write-that-changes-nothing) has the rule. The job's own `LPUSH` is judged as before, so the copy of a push is still refused.
The script that showed the bug then lost no job and logged no error, in three runs.

These were the other options. None was built.

| Option | Why not |
|---|---|
| Run a batch that has any uncontested write. | The copy of a pipeline in pieces looks like that. And redis-rb writes each command by itself, so the `SADD` may be a batch of its own. |
| Run every `SADD` that adds nothing. | The copy of one that added its member would get 0. A caller that uses the reply to drop duplicates would then drop its own work. |
| Keep a flag until the address has no equal write open. | A busy web server always has one open, so the push that made the queue would never be forgotten. |

The first attempt logged an `SADD` as a change whenever it was contested. Each push then kept the next one contested, and the script still lost 21 jobs. What is logged now depends only on whether the write adds a member.

**Cost.** A tally has one more number, which is mostly one byte, and a logged one keeps another beside a flag. The leader looks into the set once more for an `SADD` that begins a batch. The time was not measured. The forms belong to format level 13, which no release has had.

**What was left.** The push that creates a queue does add a member, which was [B3440](3440-the-push-that-makes-a-queue.md).

**Tests.** `command.TestAnSaddIsPutOffOnlyIfItOrAnOpenRivalChangesSomething` and `tally.TestSinceNeverReachesTheBatchOfAnOpenWrite`.
