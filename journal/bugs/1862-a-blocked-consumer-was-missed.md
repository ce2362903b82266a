# B1862. A follower missed a consumer that had only blocked

**Found by:** a model that [tested the new features](../trying-limits-and-moves.md) before their release.

**How it showed.** A worker blocked in `XREADGROUP` on an empty stream, and was stopped. The source had its consumer and the copy did not, but the import exited with 0.

**Cause.** The groups were compared only if `INFO commandstats` had moved. Valkey 9.1 and Redis 8 make the consumer at once, and never count a command whose client leaves while it is blocked.

**Fix.** The groups of the streams that have any are always compared, so that list of commands is gone. `rdb_changes_since_last_save` did move on both servers, but it has missed other such commands before.

**Test:** `imports.TestAConsumerThatHasOnlyBlockedIsFollowed`.

**Cost.** Idle streams' groups are read too, for at most a fifth of the time, and at least twice during the stop.
