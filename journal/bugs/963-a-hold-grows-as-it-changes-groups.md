# B963: a hold grows each time that it is renamed into another group

**Open.** A model that tested the fix of B737 found it. A key of 1.5 s that was renamed away and back over and over lived for 4.6 s.

**Cause.** Groups share no log time, so an expiry travels as a length. The receiver counts that from when the letter arrives, and the hold gains the time that the letter took.

**Why it is left.** The receiver cannot tell a letter that took 300 ms from a prompt one whose sender's wall clock is 300 ms behind. To take the time off would shorten the hold in the second case, and we promise that no wall clock does that.
Its own monotonic clock says only that the letter was written between the loan and its arrival. A key could remember its expiry in each group that it has been in, which would mend the way back,
but every stored key would need room for that. No code was tried.

**Test.** `group.TestAHoldThatGoesBackAndForthBetweenGroupsEndsInTime` is marked.
