# B1220: a pipeline published twice and ended the proxy

**How it showed.** A model that tested the partial fix of [B922](922-journeys-share-a-connection.md) pipelined an `MSET` of ten slots, a `PUBLISH` on its first slot, and another `MSET`. The message came twice, and then the process panicked.

**Cause.** A connection made its queues for slots only when it first needed them, and put its unanswered calls in. The `PUBLISH` had already left, but was listed as waiting, and so was later forwarded again.

**Fix.** At first, a call that had left always counted as admitted. After [B1223](1223-a-freed-call-was-overtaken.md) the queues were taken out.

**Test.** `front.TestACallThatHasLeftDoesNotLeaveAgain`.

**Cost.** B922 is as it was in release 1.0.
