# B720: a wait was answered 10 s after its timeout

**How it showed.** A model that tested clients killed a majority, and `BLPOP jobs 1` was answered after 11 s.

**Cause.** After a Pending, a batch got the Go client's default timeout.

**Fix.** It gets the patience of its own client.

**Test.** `forward.TestAWaitIsAnsweredSoonAfterItsTimeoutThoughItsLeaderIsSilent`.

**Cost.** In database 0, a pop that is in doubt at its timeout has 1.7 s to be settled, and not 10. That lost items: see [B1026](1026-a-short-wait-lost-its-item.md).
