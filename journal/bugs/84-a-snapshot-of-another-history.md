# B84: a snapshot of another history could replace a replica's own

**How it showed.** Found by reading, in a review of [B2](02-old-founder.md). A test sent a node a snapshot of another lineage, at the index of its own. The replica ignored it, but the next start took that file for its own, and its keys were gone.
No run was found in which a real leader sends one. It would have to set out while the node was of the leader's history, and arrive after a restart on a directory of another.

**Cause.** A file's name has only the group and the index, and a snapshot was saved before the engine was asked.

**Fix** (`Engine.Offer`). The engine is asked first, and has a snapshot saved only if the replica would rest on it. Such a one is past all that the replica has committed, so it cannot have the name of the replica's own, whatever its lineage.
Until it is installed, no other state is written under that name, and the group takes no checkpoint. Any other snapshot is only acknowledged, and one for a replica that is gone no longer leaves a file.

**Tests.** `loop.TestASnapshotOfAnotherHistoryReplacesNothing`, `engine.TestOnlyASnapshotThatIsNeededIsSavedAndNothingElseUnderItsName`.

**Cost.** A snapshot waits for one more turn of the loop. A copy that arrived while the first was being saved was refused, which was [B108](108-a-copy-was-refused.md).

**Review.** An independent AI model kept this fix. It ran 57 rounds of snapshots under slow and failing disks, on real processes, and got no wrong answer.
