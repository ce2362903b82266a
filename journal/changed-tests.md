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

## The tests that changed with the client loops

A model that had written neither change checked the first two. It made the third change itself.

| Change | Verdict |
|---|---|
| `TestABacklogStaysWithItsConnectionsAndKeepsItsOrder` let each of three loops pass the limit by a turn | It was looser, since one loop could then have taken three turns unnoticed. It now also runs with all its connections in one loop, at the old limit. With three busy loops, the wider limit is the design: none may shut another out. |
| `TestALightUserDoesNotQueueBehindHeavyOnes` counts only the writes of the light user's loop | As strict. That loop has the same 50 heavy users and the same limit as before. The other loops run beside it, and the test above bounds what they can put before it at the store. |
| `TestALimitedUsersPagesDoNotDependOnHiddenKeys` makes its keys by `MSET`, and checks the reply | It used a script, and ignored the reply. With the race detector and 24 copies on four cores, the script ran out of time in 14, and the hidden keys were then too few to end a page early. The store was right. The assertions are the same, and all 24 copies pass. |

## The tests that changed with package dispatch, convoys, patches and the standby

A model that had written none of these changes read every existing test, judge and planted bug that differs from `cba22a2e`.

Five had lost something, which is now back. Each of them passed when it was run.

| Change | What was lost | Now |
|---|---|---|
| `TestNoLaneIsOpenedWhereItWouldDoHarm` sends `INCRBY` for `GET`, since reads have their own links | Reads have their own lanes too, and nothing looked at those, though a large reply is usually a read's. | It tries both. |
| The test of idle routes for scripts went with those routes | Two of its floods had no test left: ever new scripts, and a crowd that calls another script. | Both run on real processes, in `e2e/scripts`. |
| The backend's load gets a read timeout of 500 ms with any `--event` | In `TestTheBackendLoadIsJudgedThroughAKill`, a later reply would have been dropped, and so not judged. | That test turns the timeout off. Two newer tests use it. |
| The crowd in `TestARequestForSeveralKeysIsNotStarvedByLoansOfSingleOnes` has a condition, and so joins no convoy | Nothing showed that convoys starve nobody either. | It runs with both crowds. |
| The simulator's audit of a retirement skipped each replica that was not open | Its reason holds only for a mirror, and not for a fenced group. | It skips only mirrors. |

| Change | Verdict |
|---|---|
| The client's tests moved to `dispatch` | As strict. None is gone, and their limits are the same. The five that test the public commands still send those, and the rest send a stub with the same words. |
| `TestAWriteKeepsItsTokenAndItsTurnAsItChangesLanes` is held up by a write | As strict. A read can no longer hold up a write. |
| Five other tests of lending use `MSETEX ... IFNE` for `MSET` | As strict. They need one loan for each request, which only a condition now gives. Their numbers are the same, and `convoy_test.go` has the plain writes. |
| B924's marked test is on real processes, and is marked as showing only sometimes | It now shows what a user sees, but would not notice a cure. |
| B1413's test has no mark | Stricter. |
| `lab.Process.Pause` waits until the process has stopped | Stricter. A paused node can no longer answer what a test sends next. |
| The scripts' `install` raises a catalog's version by two | As strict. An odd version now means that it is staged. |
| `TestABacklogStays...` in one loop and in three, and `TestALimitedUsersPages...` by `MSET` | As strict, as the section above says. The first has its old limit back. |
| `TestRecycledCallsKeepLittle` makes its call as the server does | As strict, with the same limit. |
| `TestPatienceDependsOnTheSettingsAndTheRequestAlone` first serves one read for each login | As strict on patience, with the same cases and answers. It no longer tries a login's first request. |
| The engine's tests of storage name a format level | As strict. The old figures hold at level 11, and level 12 has exact ones of its own. |
| A rush in `TestTheRoomForGarbageFollowsHowFastItIsMade` gets its room after 12 s, not 3 s | The behaviour was meant to change: a burst earns only the room that it has filled. Two new steps test that. |
| The crew's jobs are in order for each group, and a node of 64 cores has 13 processors | As strict. Each follows the design, and is still exact. |
| The model of balancing can give a node a capacity | As strict. The older tests set none, so they get the same arrivals and serve them all, as before. |
| `mergeGenerators` serves two tests | As strict. Every assertion is kept. |
| The simulator does not audit the effects of a pair of sites | No older scenario has a pair. The new ones are judged by their results alone. |
| Two planted bugs quote other code | They plant the same mistakes. |
| `TestRandomRunsWithTransactions` has its history tightened | Stricter. The seeds and the load are the same. A write may only begin later, and one that was never logged must have failed. |
| The planted "staged keys that expire" may be caught by a replica's own guard | As strict on the store, since that guard fails the same scenario. It no longer shows that the checker would notice that bug. |
| Two tests of the import, and one of unknown commands, no longer expect fields that expire to be refused | As strict. Such a hash must now arrive, and a long value and `PFADD` take its place among the refusals. |
| The list of settings has `standby-lag`, and the simulator lists lost writes only from fenced replicas | As strict. The first is still exact, and the second now follows the command. |
| The test of sameness across groups also skips `HPEXPIREAT` in 292 million years | It skips only the new command's form of a case that it skipped already. |

These older changes had had no second reader.

| Change | Verdict |
|---|---|
| The audit excuses an item that was passed in its queue | As strict as the promise now is. Each excuse uses up one `BLPOP` that was in doubt at that time, and the same pop cannot also excuse a lost item. |
| The audit lets the proxy take over 1.8 s in a numbered database | It follows the manual. The reply must still come within 30 s, on the same connection. |
| P131 counts only the connections that it has named | Slightly narrower. All its clients give that name, but one that failed during its login would go unnoticed. A proxy's own connection has no name by which it could be excepted instead. |
| The tests of B2030 to B2032 | They are new, and replaced nothing. Each asserts what its fix changed, and B2030's also assert that the wait ends. The test of flooded scripts, which found B2032, is unchanged. |

## What is weaker, and stays so

- **`TestRandomRunsWithFieldsThatExpire` turns to a new train once ten calls on one are open.** Every call is still judged, but at most ten see what an outage left of a train. With one train, the checker could not decide some runs.
  A tightened history was tried instead. Of 100 runs, one was inconclusive, and two had not ended after 130 s.
- **Celery is spared the restart of the proxy.** That fault is new, and Celery 5.2 failed it, as it does on Valkey ([B1720](bugs/1720-a-restart-of-the-proxy-ended-a-busy-worker.md)). So nothing shows that Celery outlasts it.
- **BullMQ on node-redis may record a job as failed** when its socket closes. The job must still have run. This library is new in the test.
- **The forwarder's test rig is now a proxy** unless a test asks for a plain address. A plain address has other patience, and only a few of those tests and `e2e/resends` try it.
- **Two tests had their set-up changed.** In `TestAProxyAdmitsANewLoginAfterItsFirstNodesHaveGone`, the node that redirects now also names its successor in its table, as a real one does.
  In `TestReplicaWithADamagedSnapshotIsGivenUpOnceItIsReplaced`, the move now ends first, since during a move a node starts an empty replica (B1623). Both keep their assertions.

The mutation tool's list of harmless mutants is out of date: 33 of its 160 names no longer exist. No full run of it was made.

## The tallies

A model that wrote none of `64b5fea3` read its changed tests, and ran nothing.

| Test | Verdict |
|---|---|
| The simulator's `balanced` finishes the upgrade first. | It has the same assertions. |
| `mayRoam` needs level 12. | Clients that resend a whole pipeline elsewhere are now in only half of the forwarders' seeds. |
| Two scenarios of B1028 can switch tallies off. | They are at least as strict, since that isolates the older rule. |
| The tests of witnesses, deaths and B2012 are deleted, and two planted bugs are replaced. | They covered only code that is gone. The planted bugs keep their scenarios. |
| The five tests that `dc9d90cd` restored | They are at least as strict as before it. |

## The last speed work, and writes that stay open

A model that wrote none of the changes after `3bf3f759` read their tests. None was deleted, and none needed restoring.

| Change | Verdict |
|---|---|
| `TestAPipelineInPiecesWhoseNodeIsKilled` has moved, and has lost its mark as a known bug | Stricter. It has the same client and the same audit, and must now pass. |
| The model of tallies has pieces, and its leader chooses whose write to use up | As strict. The invariant is the same, and the model must still fail without each older rule. It has no change of leader, so only `TestRivalsWordsCountOnlyIfTheLogHasPutTheBatchOff` aims at rule 8. |
| The test of an inquiry no longer asks which rival is doubted | It follows the design, which now keeps all that have not vouched. Each old outcome is still there. |
| A planted bug of B1841 quotes other code | It plants the same mistake. |
| The tests of a snapshot's pieces, of the room of settled tallies, of a courier's line and of an empty archive | As strict. They follow a new size, layout, type and message. |
| The client port's rig has a thread that sends for its loops | The assertions are the same. A node of three cores has no such thread, and there the loops send as they do when few connections wait. |
| The tests of a takeover and of switches | Stricter. Each has a new check. |
| The audit's subscribers end at an error such as `CLUSTERDOWN` | Slightly weaker, since that used to stop the audit. A message that is then missed while the cluster is calm still fails it. |

It also ran a checking client with TLS, slow readers, hang-ups, pipelines and subscribers against nodes and a proxy that were built with `-race`, through a freeze, a kill and a stop. That found no wrong reply and no race.
It did find a cost. Eighteen callers of one `INCR`, at three plain addresses and through those three faults, got 706 needless `UNCERTAIN` errors in 46,897 writes, where `3bf3f759` gave 82 in 29,401. Each figure is from one run.
The likely cause is that refusals use up a dead node's pieces before its owed writes. A write that has waited alone could use up an owed one instead, which the model has not been asked about.

## Salvage of a state that differs

`TestAStateThatDiffersIsNotSalvaged` now waits until no follower lags before it kills the nodes ([B2293](bugs/2293-a-stale-directory-hid-a-wrong-state.md)). A model that had not written the change read it.
It found the same assertions, and that the old test probably demanded a verdict where rule S1 allows a refusal. But **the test is narrower:** only unit tests now outvote a replica with the help of a follower that lags a little.
A new case has a follower that is far behind. The same reader found no weakened test in the fix of B2364.

## Torture's collections under a drifting clock

`TestAShareOfTorture` failed in a full run, on two fields that had expired a little early. Both were in rounds during which `clock-drift` ran one node's clock a tenth fast, and [expiry is promised](../docs/guarantees.md) only while the leaders' clocks run at the right rate.
The load, the journeys and the watched holds already allowed for that fault. The collections had gained fields that expire, and no such allowance. They now get it in a round that a fast or slow clock of that fault has touched, and in no other.

With that fault alone for 50 s, the old probe failed in one run of two, as "early expiry". The new one passed both, with the same seeds. The failed rounds' histories were not kept, so they could not be checked again.
A model that had not written the change agreed that the test was wrong, and that both counterexamples fit the drift. It could not confirm that the drifting node led those groups, so it called a bug of the store unlikely, and not excluded.
It also found the allowance a little wider than the manual's: it covers a whole round, whoever leads, and a slow clock as well as a fast one.
