# B1028: a node went on sending a write whose client had left

**How it showed.** A model that tested the forwarder put redis-py with a timeout of 3 s behind a load balancer, and cut a node off for 4 s. One `INCR` ran twice.

**Cause.** The long patience of B711 lasted for 25 s even after the client had closed its connection and resent the write elsewhere.

**Fix.** The long patience lasts only while the connection is being served. Once that is ending, for whatever reason, a request ends as soon as it has had the usual patience. That rule is `IsAbandoned`, and it cures B1029 too.

**What is left.** If the first copy has reached a leader, or is still in the network, a resend at another address runs as well.

**Why neither forwarder can prevent that.** Suppose that the first copy has run, and its forwarder is then cut off.

- The second forwarder and the group see the same bytes as if the client had had its reply and sent another `INCR`, which must run. Only the first forwarder knows better, and it cannot be asked.
  To wait for it would let one lost machine stop all equal writes. To answer `UNCERTAIN` would give a job queue the error of [B711](711-errors-harmed-job-queues.md) for a write that nobody resent.
- The first forwarder could prevent the resend by an error before the client's timeout. But no library sends its timeout, so until it leaves, that client looks like one with the defaults, for which the error is B711 again.
- The first forwarder could [void its token](711-errors-harmed-job-queues.md) once its client has left. But that stops only a copy that has not run, and only if the forwarder reaches the group, which it could not while the client waited.

A second model checked that argument, and found no gap. It needs only that the first copy has run and that its reply was not read, which no forwarder can rule out.

So every rule fails one of two clients that look alike. We chose to serve the one with the defaults. The other can remove its timeout, keep to one address, or give its writes tokens.

**Test.** `forward.TestALateWriteIsDroppedOnceItsClientHasLeft`. `TestAWriteThatIsResentAtAnotherAddressRunsOnce` shows what is left, and is marked as expected to fail.

**Cost.** A client that half-closes its connection no longer waits out an outage.

## Since release 1.1

We now choose the other client. At first a plain address answered within 1.8 s, which left redis-rb, and go-redis in a pipeline that is served for longer than its timeout. Release 1.1 had spared both by guessing their libraries.

Both are fixed. A plain address answers a write within 0.9 s, and warns the other nodes of a pipeline that lasts longer. [The decision](../copies-at-another-node.md) has the figures and the costs. A node that freezes was [B1840](1840-a-frozen-node-warns-nobody.md).

The tests are `forward.TestAPlainAddressAnswersAWriteWithinOneSecondByDefault`, `resends.TestAPipelineOfGoRedisThatIsResentAtAnotherNodeRunsOnce`, those in `sim/warnings_test.go`, and the seeded runs, whose clients now resend elsewhere after 1 s.
