# B1402: a forwarded wait ended with WRONGTYPE

**How it showed.** A model that tested queues set a key to a string for 10 s while a `BLPOP` waited for it at the proxy. Valkey went on waiting.

**Cause.** Another type was excused only for a request that had been blocked at this leader, and each try is a new request.

**Fix.** It is excused for any try that follows a Pending.

**Test.** `group.TestAnotherTypeDoesNotEndAWaitAtItsNextTry`.

**Cost.** None.
