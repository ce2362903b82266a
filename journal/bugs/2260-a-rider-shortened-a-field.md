# B2260: a field's hold could end early when its hash was moved on a shared loan

**How it showed.** A model that checked the promises found it by reading, on the day that fields began to expire. No release has it.
In its test, a lender's wall clock is 900 ms behind, and a loan takes 300 ms. A field that had 700 ms left came out of a `RENAME` with 419.

**Cause.** A home cannot know exactly when the lender measured a life. So a copy has the likely expiry, and whatever takes that over gets the latest that is possible.
For fields, the difference was kept beside the key's `borrowedExpiry`, and a rider gets only that from its convoy's front.

**Fix.** The difference is part of the `borrowedExpiry`.

**Test.** `group.TestAWrongWallClockDoesNotShortenAFieldThatARiderMoves`.

**Cost.** None.
