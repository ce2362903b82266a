# B930: the simulator blamed a right refusal

**Who found it.** CI, in `TestRandomRunsWithMerges/18`. A model that fixed lending traced it. It is a bug of the simulator, and no client got a wrong answer.

**How it showed.** A hold of two seats in two groups was refused, although the checker found both seats free throughout the call.

**Cause.** The checker is not given the history as the clients saw it. To keep the search small, `tightened` moves the start of each write to the instant at which a leader logged it.
But a lender that refuses a condition locks nothing, so its refusal stands for the instant at which it looked, and the home logs it later.
In this run the call was sent at 5.186 s, and its home asked at 6.266 s, while the seat was sold. The seat was freed at 6.293 s, and the refusal was logged at 6.379 s.
The history as the clients saw it, of 1,518 operations, is valid. The changes to lending only made this seed another run.

**Fix.** A call that a lender has refused begins when its home began the attempt that got the refusal. Every other call begins when it was logged, as before.
That is still stricter than the clients' own times. The seed, the load and the limits are unchanged.

**Test.** `sim.TestRandomRunsWithMerges/18`.

## A planted bug that went unseen

The same run of CI missed the planted bug "a slot that moves while it has loans". `TestJourneysInARush` sees it only if a Return happens to be held up from a handoff's Pause until its Give,
which its one seed no longer brought about. `sim.TestASlotWaitsForTheReturnOfItsLentKey` now withholds a Return for the whole of a handoff. It caught the bug with each of 12 seeds.

**Cost.** The store is unchanged. The simulator now allows a call that a lender refused to take effect a little earlier.
