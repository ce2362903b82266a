# B3065: salvage saw a tie although two replicas of three agreed

**Who found it.** A model that tested the archive, restores and salvage on real processes. It also made `TestAStateThatDiffersIsNotSalvaged` fail now and then.

**How it showed.** Salvage refused, saying that nothing shows which replica is right. The third replica had stopped a little early, and one of the two others had saved a snapshot beyond its last entry.

**Cause.** States were compared at one entry, chosen so that enough logs had it. A replica whose snapshot was later could not go back there, and had no vote. [B2293](2293-a-stale-directory-hid-a-wrong-state.md) had chosen that entry more carefully, but there may be none that all three have.

**Fix.** Replicas now go forward and never back. All are brought to the end of the newest log, and one that lags takes the missing entries from the other directories, through as many overlapping logs as it needs. That replaces the choice of an entry and its second try.

**Other ways.** Comparing each pair where the older log ends leaves the two sound replicas uncompared if only the odd one overlaps both. To outvote a replica that differs from two others would then be a guess, since those two might differ as well.

**The test was wrong too.** It killed the nodes wherever they happened to be. If the third is behind the snapshots of both others, the tie is real and the refusal is right, and if the second is behind the first one's snapshot, the two alone cannot be compared. So it could fail on a sound product. It now makes each arrangement on purpose: all level, behind one snapshot, and behind both. The second is the one that it used to meet by chance. With the old program it fails with the very words of the first failure.

**Tests.** That one, and `salvage.TestEveryReplicaThatTheLogsReachIsBroughtToOnePosition`.

**Cost.** Salvage reads a directory's log once more if another replica needs its entries, and keeps those in memory for one node's groups at a time. In a cell of more than five nodes it reads each log several times. We did not measure that.
