# B733: A blocked read times out while its stream keeps being borrowed

A model that tested requests across groups found this. `XREAD BLOCK 500` got its null after 8 s.

**Cause.** The time for which it waited for loans was forgotten.

**Fix.** The request keeps the start of its wait, and each run counts from that.

**Test.** `TestTheTimeForWhichItsKeyIsLentCountsTowardsABlockedReadsTimeout` fails without the fix.

**Cost.** None is known.
