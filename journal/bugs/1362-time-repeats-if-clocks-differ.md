# B1362: TIME can repeat or go back

It is what [B1004](1004-time-repeats-across-groups.md) left, and a model that checked the manual for new exceptions named it.

**How it shows.** Two scripts that write one key get the same `TIME`, or the later gets an earlier one. A rate limiter that names requests by it then admits too many.
It takes a group whose middle clock is set back by over a second, or two groups whose middle clocks are that far apart. Before `upgrade finish`, any two homes can do it.

**Cause.** A leader follows an earlier script's time only if that is at most a second ahead of its own. Below format level 11, no letter or entry may carry that time.

**What was tried.** We took the limit away, and the test then passed. But after the clocks had once been an hour ahead, `TIME` stood still: ten minutes after they were set right, it still gave the same millisecond.
Every window and lease that scripts time by it would stop for that hour, which is the worse answer.

**Fix, for repeats.** They were all but certain, because every leader counts up from 0 in each millisecond. A leader now remembers the latest time that it could not follow.
Until its clock has passed that, it counts from a random place in the second half of each millisecond. So does a request that borrows keys below format level 11. `TIME` stays in the right millisecond.

**What that left.** `TIME` could still go back. It could repeat by chance, as on Redis, if two leaders both use the second half of a millisecond: about once in 250 such pairs.
It could also repeat if the leader did not know of the later time.

**Fix, for going back.** Once clocks have been ahead, a time cannot be both right and later than all before it. We had taken that to mean that no fix exists, but a store may also give no answer.
`TIME` now fails its whole request while one of the request's slots keeps a time that is over a second ahead. Alone, that would turn an hour's skew into an hour's outage for those scripts, so `tappet time reset` has the slots forget such times.
The random place in the millisecond stays, for the times that are gone through again after a reset.

Two more changes were needed. A lender stored its own clock for a borrower's write if it could not follow the borrower's, so the later time was lost. And it sent its own clock with a loan,
which would have refused a borrower merely because its lender's clocks were ahead. Both now deal only in the times that slots keep. No format changed, but a lender of 1.1.0 still does the old thing, so the fix holds across groups once every node has this release.

**Tests.** `group.TestScriptsThatWriteOneKeyGetLaterTimesWhateverTheClocksSay` was marked, and now expects the refusal. `TestScriptsThatWriteOneKeyGetLaterTimesOrNoneAtAnyHome` replaces a test that asked only for different times.
`TestALendersClockAloneRefusesNoTime` shows that nothing more is refused, and `plain.TestAScriptsTimeGoesBackOnlyOnceAnOperatorHasResetIt` does it all with go-redis on real nodes.

**Cost.** A slot has many keys, so the refusal also meets scripts that share only a slot with the earlier one. A lone `TIME`, and that of scripts in other slots, follow the clocks back, as on Redis.
