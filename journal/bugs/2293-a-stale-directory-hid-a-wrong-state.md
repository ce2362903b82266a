# B2293: a directory that was far behind hid a wrong state from salvage

**How it showed.** `TestAStateThatDiffersIsNotSalvaged` failed once in a full run. Salvage had three directories, compared only two of them in one group, and refused their tie. That was safe, but it made us read how the entry for comparing is chosen.
We then killed the third node earlier. In six runs of six, salvage reported no fault and saved the wrong state, in which a sold seat was free. Without the third directory it would have refused.

**Cause.** [States are compared](1564-a-difference-is-forgotten-when-all-restart.md) where the third newest log ends. If the two newer ones have snapshots beyond that, neither can be brought there. The stale replica then agreed with itself, and the newest was saved unchecked.

**Fix.** Only a log whose end the newest replica can be brought to helps to choose the entry.
A model that read this fix found that a replica could still be left to judge itself, if another turned out to be damaged or already named. So if loading leaves the newest usable replica unchecked, it is compared again with the next.

**Tests.** `salvage.TestReplicasAreComparedWhereTheNewestCanBe`, and the case "the third replica is far behind" on real processes. The second comparison has only a test of where it is made, `TestAnUncheckedReplicaIsComparedAgainWithTheNext`.

**Cost.** Salvage now refuses such a set of directories until the operator leaves one of the two out. A second comparison loads the group's replicas again.

**A limit.** If every other log ends before the newest replica's snapshot, there is nothing to compare it with, and it is saved as a single directory's would be.

**The first failure remains possible, and is a refusal.** By our reading, the second node had a snapshot just beyond the third's last entry, so those two could not be compared. We did not reproduce that order of events.
To take either on the word that both differ from the first would be a guess. Bringing the third forward with another's entries would settle it, and was not built. The test now waits until no follower lags before it kills the nodes.
