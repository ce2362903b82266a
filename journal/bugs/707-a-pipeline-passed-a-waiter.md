# B707: a forwarded pipeline passed a blocked client

**How it showed.** Two models pipelined `RPUSH` and `LPOP` through the proxy. The `LPOP` got the item that a blocked client was owed.

**Cause.** The forwarder joins a pipeline into one batch, and the leader woke its waiters only after a whole batch.

**Fix.** If a joined batch changes a key that is waited for, the leader undoes it and runs its requests one by one, waking waiters in between (`group/joined.go`). All of that goes into one entry, with one retry record.
To refuse the batch, so that the forwarder splits it, would be less code. But a producer would then get about one push a round trip while workers wait, and a long pipeline would run out of time.

**Test.** `group.TestBlockedRequestsAreServedBetweenThoseOfAJoinedPipeline`.

**Cost.** Such a batch runs twice at the leader.
