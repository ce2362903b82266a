# A review of the tests that changed after release 1.0

A model that wrote none of the changes judged them, from `0d1a02ad` up to `1a3dda52`. It read every difference in the tests that the release had, and in what judges them:
the simulator and its planted bugs, torture, the load, the checker and `.ci`. Of the tests that are newer than the release, it read those that their authors reported as replaced, and a part of the other changes.
It did not run torture, the planted bugs or the tests on real processes. Nobody else has checked what it restored.

## Where strictness was lost

| Change | What was lost | What was done |
|---|---|---|
| The test of a pop in a silence (`f939aeb1`) | The case in which a first attempt takes the item was dropped together with the code that passed it. **That hid a lost item**, a part of [B1026](bugs/1026-a-short-wait-lost-its-item.md) | Another model fixed it in `1a3dda52`, which has the case again. Of 12 mixes of timeouts and silences, 5 failed before that fix and none after. The tests keep a timeout of 3 s, where they first had 0.1 s |
| Simulated movers used large parts in the second half of settling (`920e25c8`) | The load was eased after a seed had failed. That was [a false alarm](simulator-false-alarms.md), but a copy that never catches up in small parts would have passed too | Restored. That seed, which now plays another run, and the usual random runs with handoffs pass |
| `FuzzAddPolls` excused any compiler's error with `local` in it | A syntax error of the rewriter's could pass | It excuses only the limit on locals. 114,000 inputs pass |
| The test of a read-only user's resend now uses the real client | No test was found for the refusal of a resend without the client's mark | `TestAReadOnlyUsersResendIsRefusedUnlessItIsMarked` has it |
| The checks of the repository skipped `testdata` | One page's links | They skip only Go files there |

## Tests that follow a changed promise

These now require another outcome, so the old ones cannot be restored without changing the store.

| Test | What changed |
|---|---|
| `TestALeapOfAllClocksIsShownAndNoRestoreSpreadsIt` | **The promise is weaker.** `/readyz` must stay 200 while tokens are refused, where it had to fail ([B850](bugs/850-one-client-unreadies-cluster.md)). The other signals are checked as before |
| The script of [B803](bugs/803-full-node-drops-messages.md) | **The promise is weaker here.** The script passes if its subscriber is closed, where 1.0 promised delivery as long as no node failed and the leader stayed. It no longer excuses a change of leader, and nor does that of B798 |
| `TestASubscriberMayComeBeforeItsNodeHasACluster` | Such a subscriber must be closed, and get the message after reconnecting (B950) |
| `TestAMoveThatBlocksAcrossGroupsHoldsNoLoanWhileItWaits` | A pop may wait 500 ms for a woken move (B729) |
| Two tests of scripts in a transaction | A limit that they share undoes all of it (B725). A script's own error must still leave the rest standing |
| The test of a slow flush at a forwarder | A lone flush must now finish, where it had to be cut short ([B1221](bugs/1221-a-flush-could-never-finish.md)). So it ends before its resend only if the forwarder learns that its client has left, which has a test. A closing that never arrives has none |
| The checker's tests of a history with no end | It is inconclusive, and no longer valid, which is stricter |

## What is as strict

| Change | Why |
|---|---|
| A refused journey is dated from the question to its lender ([B930](bugs/930-the-simulator-blamed-a-right-refusal.md)) | It followed a failure, but the audit was wrong. It is still stricter than the clients' own times |
| Healed groups need not all agree at one instant, and a new term is filed under its own batch | Both followed failures, and both audits were wrong. The 10 s, the digests and the need for a synced vote remain |
| Simulated movers take the real route, and wait 2.5 s for a step | They follow the real ones, and moving slots are now held to the 5 s. But they do not size their parts by the real gauge |
| The planted bugs | Two moved to scripted scenarios, and the old scenarios remain. One is caught a step sooner, as two votes in a term. The rest follow moved code |
| Torture's `fewer-groups` | It changes which faults a seed draws, and every old fault is still played. Backups rest only during it |
| The marks of B103, B124, B131, B222, B510, B512 and B630 are gone | Their tests are otherwise unchanged. The last three are seeds, which may now play other runs, so the newer tests of those bugs count for more |
| The test of a silent peer's clock (`92ec6f71`) | It runs for 25 s and not 30, so a drift must be noticed sooner. A step is remembered only between timed frames, which is the new rule |
| The tests of slow readers, of a frame that is put back, and of the plan of a recovery | They have more cases. Their outcomes changed where the old ones lost data, as did that of an unfinished restore whose coordinator is lost (B1160) |
| A feed's next era after a recovery | Any later one is accepted, since it is now a hash |
| `endsClean` leaves out dispatches | Only newer tests publish there, and those of dispatches require that none is left |
| The tests of publishing under faults, and the load | Stricter. No confirmed message may be missed, and the desk's reads are checked too |
| The script of B755 became a test of package `disk` | It requires the doubt that cures the bug, but no longer runs an old build |
| Two tests of a connection's queues for slots were deleted | The queues were taken out (B1223). The test of order has the same draws, and B922 keeps its marked test |

## A second review, up to `67393ac2`

Another model that wrote none of the changes read every difference in existing tests from `f5f8de06` on, and in the simulator, torture, the audit, the models and `.ci`.
It also read the tests of `49631552` and `2a8113ec`. It did not run torture, the models or the planted bugs, and nobody else has checked what it restored.
[eased-tests.md](eased-tests.md) has the tests that had been eased before the release.

### Where a test had become looser

| Change | What was lost | What was done |
|---|---|---|
| The mock of another cluster's backup now says that it is never newer (`49631552`) | The plan's test no longer checked that rule. With the rule taken out, only the seeded stories failed | `TestAnotherClustersBackupIsNeverNewerThanALog` fails too |
| Every case of that test got the answer `--keep-empty` ([B1048](bugs/1048-an-emptied-group-is-refilled.md)) | The answer could keep a log that the plan should keep unasked. One other test still caught such a mistake | `TestALogThatShowsItsPastIsKeptWhateverTheOperatorSays` catches it, and also gives the wrong answer |
| The test of [B1423](bugs/1423-a-restore-is-repeated.md) accepted any refusal (`40a2b202`) | A refusal with misleading advice would pass | Its author has named the refusal again (`1800eb12`) |
| `TestSlotsThatMoveOrMergeAreServedInAPartialSplit` tells the simulator that its cuts are faults (`3ad88293`) | It no longer notices a hold that ends over 1 s late after a cut | It stays so. That limit is promised only in a healthy group, and the random runs make the same exception. The 5 s, and holds that end early, are checked as before |

### Tests that follow a changed promise

| Test | What changed |
|---|---|
| `TestAWaitIsAnsweredSoonAfterItsTimeoutThoughItsLeaderIsSilent` | **It passed, and is now marked.** The fix of a lost item ([B1181](bugs/1181-a-dying-leader-loses-a-popped-item.md)) opened [B720](bugs/720-a-wait-outlasted-its-timeout.md) again. New tests keep the limit for waits that have no item to lose |
| `TestACrowdThatOneKeyCannotServeInTimeIsTurnedAwayEarly` | **Fewer must be served:** 30, where it was 64. In return, all after the 45th must be refused early, where it was the 80th ([B923](bugs/923-crowd-borrows-one-key.md)). A new test requires that one slow loan turns nobody away |
| The marked test of B1048 | It required the log to be kept, which no rule can know. It now requires a refusal, and that either answer is followed. The seeded stories give the true answer, so they cannot notice a needless question |
| The test of a lent key's new expiry, and its model | The expiry counts from the request ([B963](bugs/963-a-hold-grows-as-it-changes-groups.md)). The test has more cases, and the model still requires that no hold ends early |
| `TestAScriptGoesByTheLeadersClockUnlessTheOthersOutvoteIt` | A leader that is 15 ms ahead is believed, and one that is 110 ms ahead is not ([B1363](bugs/1363-a-fast-clock-ends-a-hold-early.md)) |
| The audit's client gives its name in numbered databases (`057309f6`) | **The promise is weaker, and the change followed a failure.** Release 1.0 promised every client 1.8 s, but a nameless one there now counts as a job queue ([B711](bugs/711-errors-harmed-job-queues.md)). So the audit was wrong by today's manual, and its limit is unchanged. But those connections no longer check the answers that a job queue gets |
| `TestAFailedAssignmentNamesWhatTheScriptDoes` | Its cases of a number, a string and a function no longer require Redis's words, since that part of the fix of [B1341](bugs/1341-the-rewriter-shows-through.md) was too slow. The page says so, but no marked test shows it |
| A test of [B1301](bugs/1301-messages-lost-before-an-upgrade-is-finished.md) is marked, and one of [B1303](bugs/1303-an-overdue-message-was-overtaken.md) is deleted | Both had come with fixes that were undone. Both bugs are open, with marked tests. B1303's script now heals 3 s later, and showed its bug in both of two runs |

### What is as strict

| Change | Why |
|---|---|
| Torture, the audit and three tests of disks now roll a node back inside its old directory ([B160](bugs/160-a-directory-from-the-image.md)) | A node notices a new directory, so the old way would no longer deceive it. The three tests pass with a build that panics if it notices, and the audit's control still fails, as it must. Files that are put back by copying keep their own tests, but no longer meet torture's load |
| The script of B160 became `TestCopiesOnLikeMachinesWaitForAForcedVouch` | It has no mark, and allows the copies no answer at all. `TestACopyOfAWholeClusterServesNothing` checks that originals serve again |
| Three tests of feeds use `playLate` | A write now waits for its feeds ([B1374](bugs/1374-a-feed-lagged-behind-a-reply.md)). An old one does not, so they reach the same state, and require the same of it |
| The controller's tests start it 5 s in the past | A new test covers those 5 s ([B1369](bugs/1369-unknown-sizes-after-a-start.md)) |
| The marks of B31, B121, B791, B1181, B1192 and B1204 are gone, and one each of B97 and B963 | The tests are otherwise unchanged. That of B31 passed four runs of four even before the fix, so the engine's new test counts for more |
| The tallies in the ledger's tests are sums of eras ([B1422](bugs/1422-a-restore-reset-the-tally.md)) | Both old cases remain, and there are three more |
| The simulator's scrubbing hashes the whole state | Stricter, since that includes the retry records |
| Simulated links can take time to connect, and the test of a follower that catches up became a helper | The first is off unless a scenario asks for it, and the second has the same numbers |
| Two planted bugs, and the mocks of the forwarder, the listener, the front and the rewriter | They follow changed code, and no assertion was touched |
| Three planted bugs were no longer caught after a change to elections (`67393ac2`) | Two scenarios have one more seed each, and one bug is sought on a wider link. No seed or scenario was dropped |
| Four tests of B37 and B39 lost their marks | They are otherwise unchanged, but three rest on seeds, which may now play other runs. Each bug has a harder test that is marked, and that must fail, as must B40's |
| `.ci/run` lets torture run through two stages | It still waits for torture, and fails with it |
