# B1611: a forwarder that had been paused ran both copies of a resent write

**How it showed.** A model that tested job queues paused the node whose plain address Sidekiq used, for longer than Sidekiq's timeout. One job was queued twice, with no error.

**Cause.** A write's wait counts from when the forwarder reads it. After a pause, the first copy and the end of its connection looked fresh, so nothing was noted as given up.

**Fix.** If its tick has come 0.85 s late, then for the next 1.7 s a forwarder begins no write whose connection the client has already closed (`wasLeftUnread`). Only the resent copy runs.

**Test.** `forward.TestAWriteThatWasGivenUpWhileItsForwarderStoodStillIsNotBegun`.

**Cost.** In that time each write takes one more system call, and a client that half-closes its connection behind a write gets `TRYAGAIN`.
Ticks are a second apart, so a pause of under 1.85 s can go unnoticed. Of the libraries' default timeouts, only redis-rb's is shorter. The fix needs Linux.

## Since release 1.1

The loop looks at the clock every 0.1 s, so it notices each pause of 0.85 s, and the poller reports the end of a connection with no further system call. The test has a pause of 1.1 s too.
