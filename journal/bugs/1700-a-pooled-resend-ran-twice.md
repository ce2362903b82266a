# B1700: a write that was resent on a pooled connection ran twice

**How it showed.** A model imitated Redisson, which waits 3 s, leaves its connection open, and resends on another. In a numbered database, one `DECR` ran twice through one proxy.

**Cause.** A nameless client that wrote in upper case was taken for one that never times out, and a copy was expected only once a connection had closed.

**Fix.** Any write that has stalled for 2.7 s is marked, whoever sent it. See [the decision](../forwarder-patience.md).

**Test.** `forward.TestAWriteThatIsResentWhileItsConnectionStaysOpenIsNotRunAgain`, and `resends.TestNoKindOfClientRunsAWriteTwice`, which failed before the fix.

**Cost.** After such a stall, another thread's equal write can get a needless `UNCERTAIN`.
