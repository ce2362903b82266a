# B1788: the start of a pipeline ran twice if it was answered before the rest was sent

**How it showed.** A model that tested [the rule on copies](../forwarder-patience.md) sent `INCR a`, and 0.1 s later `INCR b`, during a stall. It read nothing in between. After 1 s it closed the connection and resent both.
The copy of `INCR b` got `UNCERTAIN`, but `INCR a` ran twice. Release 1.1.0 runs both twice.

That was a bare socket. redis-rb 4 sends such pieces when another thread is busy. It does not resend a pipeline of which it has read a reply, but a program that retries after its error does.

**Cause.** A volley ends when its connection is owed nothing. So the first write belonged to an earlier volley, and had no mark. To the forwarder, the two look like separate calls.

**Fix.** A connection remembers its last 32 volleys, and marks them too. Such a mark fits only a client that sends the next piece without waiting for its reply. [The journal](../replies-that-were-not-read.md) has the designs and the trials.

**Cost.** Up to 1 KiB for each connection that writes, and two checksums for each volley. While such a mark lasts, an equal write of that host and login waits for 0.25 s.

**What is left.** Pipelines of more pieces, or with longer pauses. [We tried a cure](../incurable.md#the-cure-of-b1788-was-tried-and-the-argument-stands-after-all), and any such cure must refuse honest writes on a healthy cluster. `sim.TestAPipelineOfMorePiecesThanAreRemembered` is marked.

**Tests.** `forward.TestAPipelineThatWasSentInPiecesIsNotRunAgain`, `forward.TestOnlyAClientThatDoesNotWaitForItsRepliesIsCopyingEarlierPieces` and `sim.TestAPipelineThatIsSentInPieces`. The seeded runs draw clients that send in pieces.
