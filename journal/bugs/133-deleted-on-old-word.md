# B133: an old disk deletes its replica on old word, though the group has moved back

**Open.**

**How it showed.** Found by fresh seeds: 8700041121 fails with "a replica was deleted too soon" at `a57a2b9`, and at the same instant at `5c4a30c`.

**What happened.** Group 0 moves off n3 and, 0.3 s later, back. n3 has kept its replica, which votes again under the same id. Then n3 is rolled back to near the founding, and knows by its witness that it does not count.
n2, whose disk is full, has not got past the first move, and reports a configuration without n3. n3 has heard of no later move, and deletes the replica, whose id is a voter's.

**What it costs.** The replica was an amnesiac already, so it counted for nothing. But its old log can no longer be vouched for. With that one check left out, the run settles and its history is valid.
It was traced only this far. Whether a suspect, which may count as one of four, can do the same was not tried.

**Still open** (`sim.TestASeedInWhichAnOldDiskDeletesItsReplica`).
