# B963: a hold grows each time that it is renamed into another group

**Mostly fixed.** A model that tested the fix of B737 found it. A key of 1.5 s that was renamed away and back over and over lived for 4.6 s.

**Cause.** Groups share no log time, so an expiry travels as a length. The receiver counted that from when the letter arrived, so the hold gained the sender's commit, the letter's journey, and any resends.

**Fix.** From format level 11, each side takes off what a monotonic clock can prove to have passed.

- A Return says how long after asking for the loan the home ran the request. The loan was made no sooner than it was asked for, so the lender counts from that long after the loan's stamp, if that is before now.
- A lender says how long it held its answer for its commit, and the home takes that off.

On three real processes, the key lived for 2.03 s over about 330 renames before, and 1.58 s over about 250 afterwards.

**What failed.** A replayed key was always given at least a millisecond, so that the Return's later effects would find it. Renames that followed at once then kept it alive for ever. It now expires at the end of the Return.

**What is left.** The hold still gains one letter's time on the network. A slow Lend with a quick answer looks to both monotonic clocks like a quick Lend with a slow answer, and in the first case nothing may be taken off.
Only wall clocks could tell them apart, and we promise that none shortens a hold.

**Why no fix is possible.** Take any run in which each letter from the lender to the home takes at least *d*. Make a second, in which all that the lender does happens *d* later, its wall clock is *d* behind, its letters take *d* less, and the home's take *d* more.
Each node reads the same clocks and gets the same letters at the same readings in both, so the home ends the hold at the same moment. In the second run the hold began *d* later, and must not end early. So in the first it ends at least *d* late.
That holds for any protocol and any number of rounds. More rounds could only replace one letter's time by that of the quickest, which helps only under a fault, when the guarantees let a hold grow anyway. We did not build that.

We tried going by the wall clocks. The marked test then passed, but `TestAWrongWallClockDoesNotShortenAHoldThatChangesGroups` failed, with 400 ms left of a hold when one clock was 900 ms behind. A hold that ends early sells a seat twice, so we kept the one that ends late.

**Tests.** `group.TestAHoldThatGoesBackAndForthBetweenGroupsEndsInTime` and `TestAHoldThatChangesGroupsNeitherGainsNorLosesTheTimeOfACommit` failed before the fix. `TestAHoldThatChangesGroupsDoesNotGainItsTimeOnTheNetwork` is marked.
The test of rule L9 had required that a new life counts from the Return, and follows the new rule, which `spec/lending_lives.murphi` checks.

**Cost.** About ten bytes more in those letters.
