# B1491. Of several restores of one backup that started at once, some failed

**Found by:** a model that tested the fix of [B1462](1462-a-refilled-cluster-is-restored.md).

**How it showed.** They exited 1, and said that the cluster was being restored. The data was whole.

**Cause.** That fix's question is refused by a group that another run has just closed.

**Fix.** The run then goes on, and the first group decides whether the two have the same backup.

**Test:** `TestARestoreGoesOnIfAnotherRunClosesAGroupDuringItsChecks`.

**Cost.** None.
