# B1621: redis-rb ran writes twice in RESP3, or after a call in upper case

**How it showed.** A model that tested the fix of B1076 stalled a cluster for 1.1 s. redis-rb 5 doubled its writes if it had `protocol: 3`, or had begun with `call("GET", …)`. Another model reported the first case as B1612.

**Cause.** The short patience was only for RESP2, and a connection's first command on data decided its spelling for good.

**Fix.** Either protocol gets it, and so does each command in lower case on a nameless connection that began in upper case (`mayBeRedisRb`).

**Test.** `front.TestRedisRbIsKnownInEitherProtocolAndAfterACallInUpperCase`.

**Cost.** More nameless clients get an error in a failover of over 0.85 s. They include Sidekiq 7, except when it waits for a job or moves one.
A write in upper case, on a connection that began in upper case, still cannot be told from one of redis-py 4.

## Since release 1.1

[No library is guessed](../forwarder-patience.md). A write whose client leaves after 0.85 s is marked however it is spelt, and its copy is refused. The test is `resends.TestNoKindOfClientRunsAWriteTwice`.
