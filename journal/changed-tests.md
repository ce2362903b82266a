# Are the tests that changed since release 1.1 as strict?

A test may be replaced only by one as strict, and someone who did not write the change must check that. A model that had written none of it read every changed or deleted test, judge, planted bug, model and script since `79d05b27`.
The verdicts come from reading, except where a run is named. No seed of a fault test was changed, and no planted bug was dropped.

## What had been lost, and is back

| What changed | What was lost | Now |
|---|---|---|
| Two tests of backups went with level 10 | They also guard level 12, whose loose feeds release 1.1 would misread. That is [B1810](bugs/1810-release-1-1-misread-a-loose-feed.md). | Both are back, with the code that they test. |
| The test of job queues gained stalls and restarts | For those, its programs try again after a lost connection, and RQ's adds no job while 50 wait. Both also held for the killed leader, which the old test met with neither. | Both begin only after that fault. |
| B1653's test now pauses one node, as an `UNSUBSCRIBE` waits out an outage | It used to kill all three, which closes the proxy's connections. | A second test does that. It passed six runs of six. |
| `TestAFeedReportsAHoldThatEndedBeforeItsReturn` | It no longer looked at the write's reply. | It does. |

## The behaviour was meant to change

| Old tests | What replaced them | Verdict |
|---|---|---|
| Those that told go-redis, redis-rb and Sidekiq by name or spelling | `TestPatienceDependsOnTheSettingsAndTheRequestAlone`, and `e2e/resends` | As strict. Six greetings must now be treated alike. |
| Those in which a slow pipeline, survey, flush or pop was cut short before its client would resend | `TestASlowPipelineThatIsResentRunsOnce`, and its like for surveys and pops | As strict. The client now does resend, and the write must run once. |
| Four on huge pipelines that were cut short | `TestAHugePipelineThatCannotBeSentInTimeRunsOnce`, `TestEachCommandOfALongCopyGetsItsOwnReplyAndNoneRuns` | The promise to read a pipeline to its end is gone. The second is much smaller than before: 2,000 commands, not 500,000. |
| `TestTheReadsOfAResentPipelineDoNotHoldUpItsError` | `TestACopyThatIsGivenUpIsExpectedAgainAfterALongerPause` | The reads do now hold up the error. The write must still not run. |
| B1028's marked test | One that passes with a timeout of 3 s, and a marked one with 1 s | Stricter. |
| A script's messages outlast its call, and a loss is reported until it is heard | `TestACallIsDoneOnlyOnceItsMessagesAreSettled`, `TestSubscriptionsOutlastARelayThatIsOverdue` | As strict. Such a call now ends as unknown, and its message must still arrive. |
| Four on writes that gave way to a loan in their feed | `core/group/embargo_test.go`, the simulator's judge of order, and `lending_feeds.murphi` | Stricter on order. A write that waits for its feed may now be `UNCERTAIN`, where it was `OK`, and the changelog says so. |
| Two that read beside a late Return | The same, with `ORDER LOOSE` | As strict. Only such a feed still answers before the Return. |
| Those of TIME under clocks that go back | The same, with refusals and a reset | Stricter, as TIME must now rise. A reset in `TestClocksThatAreSetBackRepeatNoTime` keeps its old steps possible. |
| A slow reader that has written keeps its connection | It gives up the pool, and loses no popped item | That was B104. |
| A node that is cut off never says `cluster_state:fail` | It does say so, and ioredis must connect 30 times of 30 | The old test was marked, and asked for one cure. The new one asks for what the user needs. |
| Those of level 10: unlogged messages, a relay or a TIME before the upgrade, tickets, and ranges that were too much work | Refusals of that level, and its archives in `e2e/releases` | Nothing runs at that level. The tests of slices now name 24,000 members, to do the same work. |
| Six scripts of open bugs (B1303, B1482, B1650 to B1652, B1661) | Tests at a lower level, as their package asks, and `publishing/leaving_test.go` | As strict on answers. B1661's limits in seconds are now steps of a simulated clock. The old scripts were also run, as told below. |
| UTF-16 in a file of users is refused | It is read if it has a byte order mark, and refused if not | That was B1704. |

Each of those six scripts was run once against the new build, and five passed. With a group stopped, a sale on a healthy train took 3 ms. B1303's still prints "out of order",
but its first script now gets `UNCERTAIN`, which it does not look at. A write with that answer may take effect later, so no promise is broken.

## Only moved, or fitted to other code

Each test of the client's listener is in `core/pubsub`, with its cases. B1411's is now a case of another, and so is B1414's. The tests of memory, scans and a backup's cover moved with their code.
The simulator's audit of effects skips marks, verdicts, announcements and the shops' keys, which older runs did not make or which other judges see. The models of moves and voids gained rules, and kept their old properties.
The script `full-node-drops-messages` now floods for up to 40 s, not 10, and gives up unless it has reached its trigger. The rig of `script/rewrite` follows the new way in which a script's command is sent.

## The tests that changed with giving back and the rules on copies

Another model, which had written none of these changes, checked them.

| Change | Verdict |
|---|---|
| B1614's test has a leader with a real queue, and its second pop waits for 60 s | As strict. The next pop must still get the job, which now can only come by a push. The old leader never made a pop wait. |
| The planted "recalled pop" expects "was not served" | As strict. The scenario is unchanged and must still fail, at the only order that it checks. Another planted bug shows that a lost item is noticed. |
| `auditAnswer` allows a needless error behind a copy that was not read whole | It was too wide, since it held for the rest of that connection. It now ends with the first pause of 0.25 s, as the specification says. 400 seeds of `TestForwarderSeeds` pass. |
| Even seeds of `TestForwarderSeeds` run at level 12 | Stricter for those, since a restart excuses nothing there. Level 11 keeps 50 of the 100 seeds, with the same judges. |
| The audit of effects skips `Vouch` | It would have missed one that was logged at level 11. It now skips them only from level 12. |
| `MEMORY USAGE` gives 39, and not 54 | As strict. It is still exact, and follows from a charge of 8 bytes for the index in place of 24, and one more for the value's length. |

## What is weaker, and stays so

- **Celery is spared the restart of the proxy.** That fault is new, and Celery 5.2 failed it, as it does on Valkey ([B1720](bugs/1720-a-restart-of-the-proxy-ended-a-busy-worker.md)). So nothing shows that Celery outlasts it.
- **BullMQ on node-redis may record a job as failed** when its socket closes. The job must still have run. This library is new in the test.
- **The forwarder's test rig is now a proxy** unless a test asks for a plain address. A plain address has other patience, and only a few of those tests and `e2e/resends` try it.
- **Two tests had their set-up changed.** In `TestAProxyAdmitsANewLoginAfterItsFirstNodesHaveGone`, the node that redirects now also names its successor in its table, as a real one does.
  In `TestReplicaWithADamagedSnapshotIsGivenUpOnceItIsReplaced`, the move now ends first, since during a move a node starts an empty replica (B1623). Both keep their assertions.

The mutation tool's list of harmless mutants is out of date: 33 of its 160 names no longer exist. No full run of it was made.
