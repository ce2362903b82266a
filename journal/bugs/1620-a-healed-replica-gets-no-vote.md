# B1620: a replica that a restart had healed got no vote

A model found it on real processes, while it tried to break the fix of [B1322](1322-a-state-that-differs-comes-back.md).

**How it showed.** A bit flipped in a follower's memory, scrubbing named it, and it restarted from its sound files. Every signal was then green.
Later the leader died while the third node lacked its last entry, and the two sound nodes never served.

**Cause.** The others give no vote to a replica that has differed, until a round of digests agrees with it. The next round could be an hour away, and a round needs a leader.

**Fix.** The leader asks for a round as soon as a new incarnation of such a replica has caught up. A healed one is then cleared, and one that still differs is named again.

**Test.** `sim.TestAReplicaThatItsRestartHasHealedIsElected`.

**Cost.** While a replica differs, its group is hashed once more at first, after each restart of that replica, and after each change of leader.

**Second fix.** If the leader failed before that round had ended, and only the healed replica could be elected, the group still waited.
A replica whose log names it as odd now [repeats that round as it starts](../stored-findings.md#how-a-healed-replica-shows-it), and tells the voters if it passes. That needs format level 12.
The test is `sim.TestAReplicaThatIsHealedWithNoLeaderIsElected` †. Such a start hashes the group once, before it serves.
