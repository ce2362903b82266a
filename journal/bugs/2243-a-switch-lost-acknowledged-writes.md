# B2243: a planned switch lost acknowledged writes

**Who found it.** A model that tested the standby with go-redis through the proxy. It was never in a release.

**How it showed.** Eight clients sent `INCR` and `RPUSH` while sixteen sent `BLPOP`, with no faults, on four busy cores. About one switch in four lost a group's last 180 ms: `INCR` gave the same numbers again, and items were popped twice.

**Cause.** `Group.Direct` ended the reign, proposed the fence and flushed, and only then noted that a directive was under way. If an earlier entry had been acknowledged in the same turn, that flush applied it, and so began a new reign.
The group went on serving behind its fence until its site became the standby. The final cut ends at the fence.

**Fix.** The group counts as directed before the flush.

**Test.** `TestNoWriteIsAcknowledgedBehindAFence` in [directive_test.go](../../internal/core/group/directive_test.go).

**Cost.** None.
