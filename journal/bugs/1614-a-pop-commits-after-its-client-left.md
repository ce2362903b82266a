# B1614: a pop that commits after its client has timed out loses its item

This bug is open.

**How it shows.** A model that tested job queues paused both followers for 9 s, under a backlog. Each of Sidekiq's ten threads left its `BRPOP` after 7 s, and ten jobs never ran. A paused Valkey loses jobs in the same way.

**Cause.** The leader had logged the pops before it could know of the pause. They committed when the majority was back.

Release 1.0 lost none in ten such runs. But it lost four jobs in a pause of 3 s and one in a pause of 5 s, where this build loses none.
Why it escapes the longer pause was not traced. Probably another node wins the election there, and drops those entries.

**Why it is open.** [A design that narrows it](../pops-in-an-outage.md) was built and measured, but is not in yet. These others were weighed by reasoning, and none was built.

| Design | Why not |
|---|---|
| Answer before the client's timeout. | The answer would be `UNCERTAIN`, and the pop would still commit. That was [B702](702-a-pop-gave-up-before-its-timeout.md). |
| The leader drops the entry. | A silent follower may have it, so it may be committed already. |
| The forwarder pushes the item back. | No client sent that write. A job would reappear in a queue that had since been read as empty, or deleted. |
| The client's next equal pop takes over the token. | It may be another thread's, and would return an item that had left the queue before it began. That is not linearizable. |

**Test.** `forward.TestTheItemOfAPopWhoseClientTimedOutReachesItsNextPop`, marked as expected to fail.
