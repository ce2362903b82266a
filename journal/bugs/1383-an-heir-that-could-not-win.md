# B1383: a leader that resigned named an heir that could not win

A seed of `sim.TestRandomRunsWithCollections` showed this, and a model traced it. A leader with a thin uplink resigned while one voter had lost its disk, and the group did not serve within 5 s.

**Cause.** The heir was the willing voter with the longest log. But it needed the vote of a resting node, whose log was longer. That one refused, and then waited its long turn. So the old leader stood first, won, and had to resign again.

**Fix** (`consensus.Replica.heir`). If the willing voter has no majority without those that would refuse it, the heir is the voter with the longest log, willing or not. Raft lets any voter stand, so no answer rests on the choice.

**Test.** `consensus.TestALeaderThatResignsNamesAnHeirThatCanWin`.

**Cost.** A resting node may lead such a group until it can hand it over.
