# How long the forwarder keeps a client waiting

[spec/patience.md](../spec/patience.md) states today's rule. This page says how we came to it, by way of one that guessed each client's library.

## The problem

A forwarder cannot see its client's timeout, and libraries differ in what they do.

| With its defaults | After silence | After an error |
|---|---|---|
| go-redis (5 s), redis-py 8 (5 s), Sidekiq 7 (3 s), redis-rb (1 s) | closes and resends | reports it |
| Redisson (3 s) | resends without closing | reports it |
| ioredis, node-redis, redis-py 7, Celery | waits | jobs fail, repeat or end their worker |

Until their timeouts they all send the same bytes. So silence doubles the write of one, and an error harms another.
Release 1.0 gave every request 1.7 s from when it was taken. go-redis then resent pipelines whose commands had each met their deadline (B704), redis-rb resent after 1 s (B710), and job queues lost workers (B702, B711).

## The first design: guess the library

Release 1.1 went by `CLIENT SETINFO`, and, for libraries that give no name, by the case of their letters and by Sidekiq's keys. It cut go-redis's pipelines after 2.6 s, to answer before that library resent them.
We thought that a wrong guess would only change when an error came. That was wrong: it also chose which resends were looked for. Each fix added a special case, and new releases of the libraries broke the guesses.
A nameless client in upper case ran a `DECR` twice ([B1700](bugs/1700-a-pooled-resend-ran-twice.md)), and BullMQ on node-redis recorded good jobs as failed ([B1701](bugs/1701-bullmq-on-node-redis-failed-good-jobs.md)).
The cut failed healthy pipelines (B940), and could not be made in time for very long ones (B1481).

## The second design: a setting, and marks

A model that reviewed the forwarder proposed three clauses: patience is a setting, nothing is sent for a client that has left, and a possible copy of a stalled write does not run.
We had rejected both a setting and recognising a resend by its bytes. A setting left the defaults wrong, and another thread's `INCR` has the same bytes. Together they work, because `UNCERTAIN` is true of both the copy and the other thread's write, and is only given after a stall.

We changed the proposal in these ways. Tests found the last three.

| Proposed | Built | Why |
|---|---|---|
| Only numbered databases are patient by default. | So is a slot in which the connection has used BullMQ's keys. | The manual promises that a `{tag}` needs no setting. It depends on the request, not on the client. |
| A volley is known by a hash of its first 4 KiB. | It is known by its first write, and the bytes behind that as far as both copies go. | A greeting in the same packet, or a different cut by the network, would have hidden the copy. |
| Only a volley is marked. | Each unanswered write is too. | ioredis resends only those. |
| A stall is 2 s, found by a tick each second. | It is 2.7 s, found by a tick each 0.1 s. | No client that stays connected resends before 3 s, and each mark can cost a needless error. The same tick finds pauses of the forwarder from 0.85 s (B1611). |
| A mark applies to every connection. | It spares its own, once that has gone on to something else. | By its code, a worker of RQ repeats an `EXPIRE` and exits after any error. |
| The end of a connection is found by reading. | The poller reports it. | A copy on a pooled connection can be read in the same turn. |
| | A read does not end the time in which a connection's own marks apply. | `GET`, `INCR`, resent on the same connection, ran up to three times. |
| | After a pause of the forwarder, repeats within one input are copies. | The first attempt and its copy were read as one pipeline. |
| | A write that has come ahead of its pipeline waits for the rest. | Sidekiq's pushes were refused ([B1721](bugs/1721-a-lone-sadd-was-taken-for-a-copy.md)). |

`resends.TestNoKindOfClientRunsAWriteTwice` has 140 kinds of client, at a proxy, at one plain address and at two in turn. It makes 380 calls in each of five stalls. These are single runs on four cores.

| Stall | Calls that ran more than once, before | After |
|---|---|---|
| The majority, 1.3 s | 77 | 0 |
| The majority, 3.3 s | 54 | 0 |
| The majority, 8 s | 81 | 0 |
| The forwarders, 1.3 s | 40 | 0 |
| The forwarders, 5 s | 125 | 0 |

Those runs left out clients that resend to another address after 1 s. The test has had them since [that was fixed](copies-at-another-node.md).

## A copy at another forwarder

Plain addresses stand behind load balancers, so a copy can arrive where there is no mark ([B1028](bugs/1028-a-write-outlived-its-client.md)). Both copies do meet at the group's leader, whose retry records have fingerprints.
We tried three rules for the leader in a model, over 1,125 orders of arrival, commit and retry, and five gaps between repeats in a healthy cluster. No leader was changed.

| The leader refuses an equal write if it has | Resends that ran twice | Healthy repeats refused |
|---|---|---|
| any record of one, from the last 8 s | 120 | 5 of 5 |
| a record that it has seen to be late | 61 | 0 |
| a record that its forwarder has not confirmed | 0 | 0 |

The second rule fails when the write commits promptly and only its reply is late. The leader then sees exactly what it sees when a client has had its reply and repeats the write. So the records alone cannot do it.
The third is right in the model, but is a new protocol. Every forwarded write would need a confirmation in the log, as pops have, for which [B711](bugs/711-errors-harmed-job-queues.md) measured 11% of the throughput.
It would need a second index of the records too, since a fingerprint is that of a whole batch, and a forwarder joins writes as they happen to arrive. We did not build that.
The trial is the commit "Try recognising a resent write at its group's leader" (`024c42c9`), and "Drop the trial of recognising copies at the leader" (`7dbdfcfc`) removes it.

So we chose the error, and a job queue at a plain address needs its patience set. At first that error came within 1.8 s, which was too late for redis-rb. [It now comes within 0.9 s, and nodes warn each other of long pipelines](copies-at-another-node.md).

## Who is worse off than with release 1.1

- Job queues at plain addresses get errors in an outage, until their user or listener is made patient. The same goes for a node that takes over 1.7 s to start.
  At first such a node refused them at once. An idle worker of RQ then stopped in one of fourteen restarts of its node, on a busy machine. We inferred that cause from the code, and did not catch its error.
- At a plain address, a write gets an error in a stall of 0.8 s, where most libraries had 1.7 s.
- A go-redis pipeline that outlasts its timeout at a proxy runs once, but its caller gets `UNCERTAIN` for what had been taken, where it got replies for the first 2.6 s.
- After a stall of 2.7 s, a thread that repeats a write can get one needless `UNCERTAIN`.
- A blocking command of ioredis in database 0 is patient only if it is BullMQ's, or may have taken an item.

## What cannot be cured

A client that gives up a pop by its own timeout lost the item if the pop then committed, as it does on Redis (B1614). Such an item is now [given back](pops-in-an-outage.md).

## The tests of the old guesses

| Test that is gone, in `forward` unless named | What shows the same or more now |
|---|---|
| `TestOnlyAClientThatTimesAWholePipelineHasALongOneCutShort`, `TestAPipelineOnOneSlotLastsWhileItsCommandsSucceed`, `TestAPipelineOfGoRedisThatIsBeingServedOutlastsTheUsualPatience`, `TestAPipelineOfGoRedisWithNoTimeoutRunsToItsEnd` | `TestAPipelineLastsWhileItsCommandsSucceed`, for six greetings |
| `TestAPipelineOnOneSlotEndsBeforeANamelessGoRedisResendsIt`, `TestSurveysAreCutShortOnlyInAPipelineThatWrites`, `TestAScriptWithNoKeysIsNotBegunOnceAPipelineIsCutShort` | `TestASlowPipelineThatIsResentRunsOnce`, which checks what the cuts were for |
| `TestOneLongSurveyDoesNotOutlastAPipelineThatWrites`, `TestASurveyEndsBeforeRubyResendsItsPipeline`, `TestALoneSurveyOfRubyLastsWhileItsStepsSucceed`, `TestAFlushEndsBeforeItsClientResendsAnEarlierWrite` | `TestASurveyBehindAWriteLastsWhileItsStepsSucceedAndTheWriteRunsOnce` |
| `TestEachClientIsGivenAsLongAsSuitsIt`, `TestRedisRb5IsKnownWhateverItsProgramAsksFirst`, `TestGoRedisIsNotKeptWaitingForUsingSidekiqsKeys`, `front.TestRedisRbIsKnownInEitherProtocolAndAfterACallInUpperCase` | `TestPatienceDependsOnTheSettingsAndTheRequestAlone`, and `resends.TestNoKindOfClientRunsAWriteTwice` |
| `TestAHugePipelineThatIsCutShortIsReadToItsEnd`, `TestAPipelineThatIsSlowToSendIsReadInTime` | `TestAHugePipelineThatCannotBeSentInTimeRunsOnce` |
| `TestEachCommandOfALongPipelineThatIsCutShortGetsItsOwnReply`, `TestAPipelineStaysCutShortWhileItsRepliesAreUnread` | `TestEachCommandOfALongCopyGetsItsOwnReplyAndNoneRuns` |
| `TestAPopInDoubtDoesNotMakeItsClientResendAnEarlierWrite` | The same pop now gets its item, in `TestAPopBehindAWriteGetsItsItemIfItsClientOutwaitsTheDefaultTimeout`. The write runs once, in `TestAWriteIsNotRunAgainWhenItsClientGivesUpALatePopBehindIt` |
| `TestTheReadsOfAResentPipelineDoNotHoldUpItsError` | `TestACopyThatIsGivenUpIsExpectedAgainAfterALongerPause`. A read before the first write now waits, so the mark lasts longer instead |
| `TestAPipelineThatOnlyBeginsLikeOneThatWasGivenUpRunsItsOtherWrites` | `TestAPipelineThatOnlyBeginsLikeOneThatWasGivenUpRuns`, in which its first write runs too |
| `TestAWriteThatIsResentAtAnotherAddressRunsOnce`, which was marked | `TestAPlainAddressAnswersBeforeItsClientResendsElsewhere`, and one with a timeout of 1 s |

Three tests of resends now send their copy in the same encoding as the first attempt, as a library does. The rig's first leader in `TestAProxyAdmitsANewLoginAfterItsFirstNodesHaveGone` now names its successor in its table of slots.
That test failed once beside fifty others. By reading, a leader that redirected to a node and never listed it let the client forget that node after a stall. We could not make it fail again in 80 runs.
