# B1220: a pipeline published twice and ended the proxy

**How it showed.** A model that tested the partial fix of [B922](922-journeys-share-a-connection.md) pipelined an `MSET` of ten slots, a `PUBLISH` on its first slot, and another `MSET`. The message came twice, and then the process panicked.

**Cause.** A connection makes its queues for slots only when it first needs them, and puts its unanswered calls in. The `PUBLISH` had already left, but was listed as waiting, and so was later forwarded again.

**Fix.** A call that has left always counts as admitted.

**Test.** `front.TestACallThatHasLeftDoesNotLeaveAgain`.

**Cost.** None.
