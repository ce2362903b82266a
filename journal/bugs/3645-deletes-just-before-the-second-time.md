# B3645: deletes just before `--changed-until` were left out in silence

**Who found it.** A model that tested the operator's tools on real processes.

**How it showed.** A deploy's last deletes came 5 to 25 ms before the time that was given. They counted as later changes, and the status was 0.

**Cause.** That time stands for the last cut before it, which is up to 250 ms older, or 2 s in a failover.

**Fix.** A key whose last change follows that cut, and is dated no later than the time, is listed, and the status is 3. It is not put back: a change is dated too early if its group logged a mark late, so it could be a refund.
A time that `archive history` has printed is a cut's own, and has no such edge.

**What is left.** `--at` is rounded down in the same way, as the manual says of every restored time. A refund in that moment is undone.

**Test.** `replay.TestAKeyThatWentJustBeforeTheSecondTimeIsListed`.
