# B132: an old disk deletes its replica on old word, though the group has moved back

**Open.**

**How it showed.** Found by fresh seeds: 8700041121 fails with "a replica was deleted too soon" at `a57a2b9`, and at the same instant at `5c4a30c`.

**What happened.** Group 0 moves off n3 and, 0.3 s later, back. n3 has kept its replica, which votes again under the same id. Then n3 is rolled back to near the founding, and knows by its witness that it does not count.
n2, whose disk is full, has not got past the first move, and reports a configuration without n3. n3 has heard of no later move, and deletes the replica, whose id is a voter's.

**What it costs.** The replica was an amnesiac already, so it counted for nothing. But its old log can no longer be vouched for. With that one check left out, the run settles and its history is valid.
By reading, a disk that is current has the second move in its own log, and ignores such a report, so no write can be lost this way. A suspect that was rolled back could do the same,
and its group would then lack one of the four that it needs after a power cut. That was not tried.

**Still open** (`sim.TestASeedInWhichAnOldDiskDeletesItsReplica`).
