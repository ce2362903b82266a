# B1788: the start of a pipeline runs twice if it was answered before the rest was sent

**How it showed.** A model that tested [the rule on copies](../forwarder-patience.md) sent `INCR a`, and 0.1 s later `INCR b`, during a stall. It read nothing in between. After 1 s it closed the connection and resent both.
The copy of `INCR b` got `UNCERTAIN`, but `INCR a` ran twice. Release 1.1.0 runs both twice.

That was a bare socket. redis-rb 4 writes each command of a pipeline by itself, and its thread may lose its turn between two, but we have not seen it happen there.

**Cause.** A volley ends when its connection is owed nothing. So the first write belonged to an earlier volley, and had no mark. To the forwarder, the two look like separate calls.

**Why it is open.** A stall could also mark each volley of the last quarter second. Every connection would then have to remember those, and the many callers that do send separate, equal writes would get more needless errors. That was not built.

**Test.** `forward.TestAPipelineThatWasSentInPiecesIsNotRunAgain` is marked.
