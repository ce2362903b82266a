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
