# B132: an old disk deletes its replica on old word, though the group has moved back

**How it showed.** Found by fresh seeds: 8700041121 fails with "a replica was deleted too soon" at `a57a2b9`, and at the same instant at `5c4a30c`.

**What happened.** Group 0 moves off n3 and, 0.3 s later, back. n3 has kept its replica, which votes again under the same id. Then n3 is rolled back to near the founding, and knows by its witness that it does not count.
n2, whose disk is full, has not got past the first move, and reports a configuration without n3. n3 has heard of no later move, and deletes the replica, whose id is a voter's.

**What it costs.** The replica was an amnesiac already, so it counted for nothing. But its old log can no longer be vouched for. With that one check left out, the run settles and its history is valid.
By reading, a disk that is current has the second move in its own log, and ignores such a report, so no write can be lost this way. A suspect that was rolled back could do the same,
and its group would then lack one of the four that it needs after a power cut. That was not tried.

**Fix.** A replica that is not sound is set aside when a report dismisses it: it stays as it is, in memory and on disk, and the node asks group 0 for the map. It is deleted only once the node has a map
at least that new, and is still dismissed. Such a map has every move that the disk can have forgotten. If the group has come back, the replica simply goes on. The engine already had that read, for the log that it keeps after damage.

**Not chosen.** To move the replica's files to a directory of their own would need a log of its own, as all groups share one, and an operator to bring it back. To make every replica wait for the map
would cost a read of group 0 after each start, for a case that a sound disk cannot reach.

**Tests.** `sim.TestAnOldDiskKeepsItsReplicaOnOldWord` scripts the case with a suspect, and catches the bug when it is planted. The seed's test has lost its mark, but is another run by now.
