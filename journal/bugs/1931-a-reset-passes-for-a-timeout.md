# B1931: a client that closes with a reset is taken to have timed out

This bug is open. It refuses writes, and gives no wrong answer.

**How it showed.** A model ran six kinds of honest client for 25 s on a healthy cluster. One sent `INCR` and a `BLPOP` of 1 s, read both replies, closed with `SO_LINGER` at 0, and began again.
That got `UNCERTAIN` in 37 of 75 rounds at the proxy, and 53 of 86 at plain addresses. The same client got no error when it closed in the usual way, and nor did the others. It was a bare socket, but Jedis is known to set that option on every connection.

**Cause.** [The fix of B1730](../replies-that-were-not-read.md) takes a reset after a slow volley for a sign that a reply was thrown away unread.

**Why it is open.** The kernel sends the same reset in both cases. To ignore it would let a pipeline run twice, and an error is the lesser harm.

**Test.** `forward.TestAScriptThatClosesWithAResetAndRunsAgainGetsNoError`, marked as expected to fail.
