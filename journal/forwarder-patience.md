# How long the forwarder keeps a client waiting

**The problem.** The forwarder gave every request 1.7 s, from when it took it. That failed in three ways. go-redis resent pipelines whose commands had each met their deadline
(B704, B709). redis-rb resends after 1 s (B710). Celery, RQ and BullMQ never time out, but exit, resend or fail a job after any error (B702, B711).

**Options.** Only the last was built. The others were rejected by reasoning from the cases that showed the bugs.

| Option | Why not |
|---|---|
| One shorter limit | More failovers would give errors, and the job queues would suffer more. |
| A setting of the proxy | One proxy serves several libraries, and the defaults would stay wrong. |
| Recognise a resend by its bytes | Another thread's `INCR` has the same bytes. |
| Count from arrival for every client, whatever the progress | A bulk load of commands across slots would fail on a healthy cluster, though its client would wait. |
| Go by the library | It is a guess, but a wrong one only changes when an error comes. |

**The choice.** `internal/front/patience.go` owns the rule, `conduct.go` guesses the library, and [the manual](../docs/clients.md#how-long-it-waits) has its table.
Only go-redis has one timeout for a whole pipeline, so only its pipelines of writes end 2.6 s after their first byte. Otherwise the clock starts again at each success.
That limit was 1.7 s at first, which refused healthy pipelines that go-redis would have waited for ([B940](bugs/940-a-healthy-pipeline-was-cut-short.md)).
Work that is not one request to one leader, such as a `KEYS`, ends at `cutAt`, which is when its client would resend a write ([B1141](bugs/1141-a-survey-outlasted-redis-rb.md)).

We hoped that `CLIENT SETINFO` would name each library. But redis-rb 5 and redis-py 4 give no name, and they need the shortest and the longest wait.
They differ in that redis-rb spells its commands in lower case. That is a weak sign, and the only one that we found.
Sidekiq 6 spells like go-redis 8, so it is known by the keys between which it moves jobs ([B1020](bugs/1020-sidekiq-lost-scheduled-jobs.md)).

**Writes in doubt.** `client/doubt.go` keeps a token for as long as its client stays, if an error would harm a job queue or lose a popped item ([B1181](bugs/1181-a-dying-leader-loses-a-popped-item.md)).

**What cannot be cured.** A group that serves others forgets a token after 30 s, so a forwarder that is cut off for longer cannot settle its writes.
And a client that gives up a pop by its own timeout loses the item if the pop then commits, as it does on Redis.
