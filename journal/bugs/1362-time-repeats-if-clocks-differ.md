# B1362: TIME can repeat or go back

**Partly fixed.** It is what [B1004](1004-time-repeats-across-groups.md) left, and a model that checked the manual for new exceptions named it.

**How it shows.** Two scripts that write one key get the same `TIME`, or the later gets an earlier one. A rate limiter that names requests by it then admits too many.
It takes a group whose middle clock is set back by over a second, or two groups whose middle clocks are that far apart. Before `upgrade finish`, any two homes can do it.

**Cause.** A leader follows an earlier script's time only if that is at most a second ahead of its own. Below format level 11, no letter or entry may carry that time.

**What was tried.** We took the limit away, and the test then passed. But after the clocks had once been an hour ahead, `TIME` stood still: ten minutes after they were set right, it still gave the same millisecond.
Every window and lease that scripts time by it would stop for that hour, which is the worse answer.

**Fix, for repeats.** They were all but certain, because every leader counts up from 0 in each millisecond. A leader now remembers the latest time that it could not follow.
Until its clock has passed that, it counts from a random place in the second half of each millisecond. So does a request that borrows keys below format level 11. `TIME` stays in the right millisecond.

**What is left.** `TIME` can still go back. It can repeat by chance, as on Redis, if two leaders both use the second half of a millisecond: about once in 250 such pairs.
It can also repeat if the leader does not know of the later time, as when it has taken over after the clocks were set back and the slot was written again.

**Why no fix is complete.** Once clocks have been ahead, a time cannot be both right and later than all before it. Redis's `TIME` goes back then too.

**Tests.** `group.TestScriptsThatWriteOneKeyGetDifferentTimesWhateverTheClocksSay`, `TestClocksThatAreSetBackRepeatNoTime` and `TestABorrowerDoesNotRepeatItsLendersTimeBeforeAnUpgradeIsFinished` failed before the fix.
`TestScriptsThatWriteOneKeyGetLaterTimesWhateverTheClocksSay` is marked.

**Cost.** In those cases, a group that asks for `TIME` over 375,000 times a second makes it run ahead.
