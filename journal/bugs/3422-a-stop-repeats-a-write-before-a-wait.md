# B3422: a planned stop repeated a write that a lone wait followed

**How it showed.** A model that tried to break the fix of B3022 sent `BLPOP` 20 or 100 ms behind an `INCR`, and stopped the process. 4 pipelines of 34 ran twice, at the proxy and at a node.

**Cause.** Since [B3261](3261-a-pipeline-on-a-slow-link-was-cut.md), a blocking command that arrives alone was taken for a worker's, and a stop hung up on it. RQ needs that, since it exits after `NOTDONE`. But go-redis resends a pipeline that lacks one reply.
The two clients send the same bytes at the same times.

**Fix.** There is one answer that suits both. redis-py takes `LOADING` for a lost connection, so RQ reconnects. Any worker that outlasts a restart of Redis must cope with that error. To go-redis it is just the reply to a pipeline's last command.
So such a wait now gets `LOADING`, and the connection is then closed. If input has come behind it, it is surely in a pipeline, and gets `NOTDONE`. The script then ran none of its 68 pipelines twice.

| Other option | Why not |
|---|---|
| Hang up only in numbered databases. | It cures half of the script, and ends workers in database 0. |
| Hang up only on RQ's keys. | Any other worker that is written with redis-py would exit. |
| Answer with a null. | It says that the list was empty and the time was up, and neither is known. |
| `LOADING` also on a connection that has only popped | Celery and BullMQ have such connections, and would log an error in each restart. Only a pipeline of nothing but blocking pops would gain. |

**Cost.** A worker that writes and waits on one connection sees an error in a planned stop. It comes at once, so the worker may reconnect during the drain.

**What is left.** redis-py with retries on resends a pipeline after `LOADING`, as it does after a hang-up. No error can cure that, since RQ outlasts just those errors after which redis-py resends.
A lone wait is also still hung up on if its own outcome is unknown, or if only pops came before it.

**Test.** `forward.TestAWaitThatComesAloneBehindAWriteIsNotHungUpOn` failed without the fix.
`TestADrainLastsUntilItsWorkerAsksForTheNextJob` and `TestAStoppingProxyLetsAWorkerFinishItsJobAndGivesItNoOther` required the hang-up, which is this bug. They now require `LOADING` and then the end of the connection.
`open.TestStopRepeatsAWriteBeforeAWait` is the script, with its 17 shapes of pipeline.
