# B3623: a rolling restart behind HAProxy lost tasks of Celery

**Who found it.** A model that tested the clients, in four runs of four, which lost 1 to 4 tasks each.

**Cause.** A worker's connections lie at different nodes. The node that stops closes its subscription, and the worker then closes its other connections unread, as `Channel.close` in kombu 5.2 shows.
Its `BRPOP` waits at a node that is not draining, and may get a task in between. A script that plays just those steps with bare connections lost its job at the first try.

**Fix.** Before a node ends connections in numbered databases, it asks the other nodes for a [lull](../../spec/ends.md#a-planned-stop) of 1.3 s. They go on popping, but hold back the replies that carry items.
A worker that has left by the end of that gets nothing, and its item is given back by the usual rule. The message is new, so it needs format level 13.

| Other option | Why not |
|---|---|
| Give an item back if its connection is reset. | HAProxy has read the reply, so the node cannot count on a reset. |
| Give it back if the worker closes with no further command. | So does `redis-cli BRPOP`, whose item would then be handed out twice. |
| Drain all nodes. | Every worker would be hung up on in every restart, and would get no job for up to 5 s. |
| Advise `balance source`. | That is no fix, and it lost jobs of RQ. |

**Result.** The tester's script lost none of 5,071 tasks in 18 restarts, in which the worker lost its broker 16 times.
In 25 restarts of five nodes with TLS, Celery lost none of 3,354, and Sidekiq and BullMQ none of 7,536. RQ fell behind in that run, on three crowded cores, and 240 of its 1,052 jobs were still queued or running at the end.

**Cost.** Each stop of a node that has a connection in a numbered database takes 0.3 s longer, and delays the jobs of all numbered databases by up to 1.3 s. It opens one connection to each other node.
The path of requests gains one comparison for each reply, and one test of a flag for each command at a plain address. That was not measured.

**What is left.** [B3801](3801-a-stopped-proxy-loses-a-task-at-another.md).

**Test.** `forward.TestANodeAsksForALullBeforeItEndsAWorkersConnection` and `TestAWorkerThatLeavesInALullLosesNoJob`. `open.TestAStoppedNodeLosesAJobElsewhere` is the script, on real processes.

## On Valkey

The same workers ran through 20 restarts behind HAProxy, with no TLS. Valkey synced every write. Separate servers share no queue, so the second row stands for several addresses of one store.

| What was restarted | RQ | Celery |
|---|---|---|
| One Valkey | 1 of 317 jobs failed, and workers exited 4 times | 3 of 1,982 tasks never ran, of which 2 were still in `unacked`. At least 10 ran twice. |
| Five TCP relays before one Valkey, in turn | Of 443 jobs, 1 failed and 1 was lost. A worker exited once. | 2 of 2,519 tasks were lost |
