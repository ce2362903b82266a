# B918: the long wait for job queues makes redis-py run a write twice

**Class.** This is a wrong answer, and it takes an ordinary fault. The fix of B711 caused it.

**Who found it.** A model that tested the fixes of scripts and of the proxy.

**How it showed.** redis-py 6.1 with `socket_timeout=3` sent one `INCR` to database 1 through the proxy, while two of three nodes paused for 4.5 s. The counter rose by two, and the call gave no error. Release 1.0 answers `UNCERTAIN` in time, and runs it at most once.

**The promise.** A write that times out takes effect once or not at all. Release 1.0 told users that any timeout above 1.8 s is safe.

**Cause.** `patience` in `internal/front/patience.go` gives 25 s to every redis-py before 8 in a numbered database. The forwarder goes on resending a write after its client has closed the connection and sent it again.

**A possible fix.** Give the long wait only to libraries that do not resend after a timeout by default, or make it a setting of the proxy. To stop resending once the client has gone would help, but a copy that is already in the log would still run.

## State

It is open, and no fix has been tried yet. `open.TestLongPatienceDoublesWrites` shows it, and is marked as expected to fail.
