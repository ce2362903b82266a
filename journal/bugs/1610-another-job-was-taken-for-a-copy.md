# B1610: another job of Sidekiq's was taken for a resent one, and lost

**How it showed.** A model that tested job queues stalled a cluster until one producer timed out. Sidekiq's poller then took a due job from its schedule, and its push was refused with `UNCERTAIN`.

**Cause.** The fix of [B918](918-long-patience-doubles-writes.md) knew a pipeline by its first write. Every push of Sidekiq's begins with the same `SADD`.

**Fix.** A pipeline counts as resent only until it differs from all that were given up, within their first eight writes.

**Test.** `forward.TestAPipelineThatOnlyBeginsLikeOneThatWasGivenUpRunsItsOtherWrites`.

**Cost.** The `SADD` itself still gets the needless `UNCERTAIN` of B918, so Sidekiq raises an error, though the job is queued.
Likewise, in `DEL k` and `RPUSH k x`, the first can get `UNCERTAIN` and never run, while the second runs.
