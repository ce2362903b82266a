# B1721: after a stall, Sidekiq's pushes were taken for copies

This bug was in no release. It came with [the rule on copies](../forwarder-patience.md).

**How it showed.** In the test of the job queues, Sidekiq 6's poller got `UNCERTAIN` five times in the two seconds after a stall of 3 s. Each time it had just taken a scheduled job.

**Cause.** Every push begins with the same `SADD`, and we had assumed that the rest of a pipeline comes with it. redis-rb 4 writes each command by itself. The lone `SADD` agreed with the mark of another push as far as it went, and was refused.
If its `LPUSH` came with no pause, that was refused too, which loses the job. The reviewer's hash of a whole read would not have refused these, but would have missed a copy that was cut in another place.

**Fix.** A write that matches the start of a longer mark, and has nothing behind it, waits up to 0.25 s for more input. A refusal also ends as soon as the input differs from the mark.

**Test.** `forward.TestAWriteThatComesAheadOfItsPipelineIsJudgedWithIt`, and `queues.TestLibrariesWithNoClusterModeLoseNoJobAndNoWorker`.

**Cost.** For a few seconds after a stall, a lone write that equals the start of a stalled pipeline gets its error 0.25 s later.
