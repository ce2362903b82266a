# B1620: a replica that a restart had healed got no vote

**Partly open.** A model found it on real processes, while it tried to break the fix of [B1322](1322-a-state-that-differs-comes-back.md).

**How it showed.** A bit flipped in a follower's memory, scrubbing named it, and it restarted from its sound files. Every signal was then green.
Later the leader died while the third node lacked its last entry, and the two sound nodes never served.

**Cause.** The others give no vote to a replica that has differed, until a round of digests agrees with it. The next round could be an hour away, and a round needs a leader.

**Fix.** The leader asks for a round as soon as a new incarnation of such a replica has caught up. A healed one is then cleared, and one that still differs is named again.

**Test.** `sim.TestAReplicaThatItsRestartHasHealedIsElected`.

**Cost.** While a replica differs, its group is hashed once more at first, after each restart of that replica, and after each change of leader.

**Still open.** If the leader fails before that round has ended, and only the healed replica could be elected, the group waits until the leader returns or the other voters are restarted.
So it does if a replica had to miss that round. `sim.TestAReplicaThatIsHealedWithNoLeaderIsElected` is marked.
The voters cannot tell a healed replica from one whose checkpoint has saved the wrong state, so to vote for it after a wait could give wrong answers.
A replica could repeat the last round while it replays its log, but every start would then hash its states. That was not tried.
