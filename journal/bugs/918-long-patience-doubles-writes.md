# B918: the long wait for job queues made redis-py run a write twice

**Who found it.** A model that tested the fixes of scripts and of the proxy. The fix of B711 caused it.

**How it showed.** redis-py 6.1 with `socket_timeout=3` sent one `INCR` to database 1 through the proxy, while two of three nodes paused for 4.5 s. The counter rose by two, and the call gave no error.
Release 1.0 answered `UNCERTAIN` in time, and told users that any timeout above 1.8 s is safe.

**Cause.** The forwarder waits long for every redis-py before 8 in a numbered database, and cannot see that one has a timeout. The client closed its connection and sent the write again, and both copies ran.

**Fix.** `internal/front/resend.go`. If a client leaves after a write has waited for over 1.7 s, the forwarder notes the first write of that pipeline. A connection of the same address and user that is opened
within 3 s, and begins with the same write, gets `UNCERTAIN` for that pipeline's writes. They are not sent. That is the answer of release 1.0, and it is also true for another thread that happens to send the same bytes.

**What was rejected.** Celery and RQ use the same releases of redis-py, so the library's name cannot decide. Their keys can have any prefix. To stop trying once the client has gone leaves the copy that is already in a log.
To give the second copy the first one's reply would be wrong for another thread.

**Test.** `forward.TestAWriteThatItsClientGaveUpOnIsNotRunAgain`, and `open.TestLongPatienceDoublesWrites` on real processes.

**Cost.** For 3 s after such a timeout, an equal first write of a new connection gets a needless `UNCERTAIN`. A client that is set to pause for longer before it resends, or resends on an older connection, is not recognised.
