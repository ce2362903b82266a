# B754. A replica that was known to differ went on serving

**Found by:** a model that followed up suspected losses.

**How it showed.** A bit flipped in a leader's memory. Scrubbing named it, but it answered with the wrong value, and copied that to a new node.

**Cause.** The verdict was only reported.

**Fix.** A replica that a majority contradicts resigns, stands for no election and sends no snapshot, until a later round agrees with it. It still votes, since its log is sound. At first only that replica knew, and the test showed that the new leader then stalled the group by handing it back. So each replica now judges all the others too. The verdict is not stored: if a checkpoint has saved the wrong state, a restarted node may lead until the next round.

**Test:** `TestADivergedLeaderGivesWay`.

**Cost.** If only that replica could be elected, the group waits.
