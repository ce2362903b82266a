# B28: what was logged during a snapshot was written again, as one record

Found by an independent review of `8d8a9ea`.

**How it showed.** One client overwrote the values of one slot, at 80% of the limit. The node passed its bound on memory, and could say `OOM` long after the load had gone.

**Cause.** A replica's base was written once its snapshot was saved, and had to restate every entry since the snapshot began. So those stayed in memory, and were then
copied five times on their way to the disk. The log's own buffer never shrank.

**Fix.** The replica is restated as the snapshot *begins*, when its tail is short, in a *checkpoint* record. A *saved* record of a few bytes follows once the file is durable.
Until then the old base, its snapshot and its log all stay, and a start takes no notice of the checkpoint. After it, the log is needed from the checkpoint on.
A start that finds no base follows the checkpoint, and believes it only if it comes to the saved record with none of the group's frames lost between.
The log no longer keeps a buffer of over 4 MiB.

To split the old record would not have done: a crash after its first part would lose acknowledged entries. Nor can a follower hold writes back while it saves.

**Tests.** `engine.TestWhatIsWrittenDuringASnapshotIsNotRestatedInOneBatch`, `memory.TestRewritingOneGroupTakesNoNodePastItsMemory`. In the simulator, with six planted bugs:
`TestCrashAtEveryStepOfSlowCheckpoints`, `TestCheckpointsFailOnAFullDisk`, `TestCrashAtEveryStepOfASnapshotThatOvertakesACheckpoint`, `TestAFrameIsLostDuringACheckpoint`.

**Cost.** Two new kinds of record, so the directory's format is 7. Formats 5 and 6 are read as they are. A damaged frame is healed by a checkpoint that begins after it, and no longer by one that merely ends after it.

**Review.** An independent review read replay, release and the witness around the change, and found no way to lose data. It added `consensus.TestALogSaysTheSameWhereverItBegins`: among new leaders,
their snapshots, failed saves and restarts, a log that begins at any record, or has lost any one, gives the same replica or none that is believed. Directories of `8d8a9ea` and `f1ed660`,
killed while a snapshot was being written, came back with every acknowledged write. The three changed tests are as strict as before.

A second review read the whole path again, from the loop to the files, and found no way to lose a write. With real processes it upgraded one, three and five nodes from both those builds, mostly in the midst of a snapshot.
Both refuse the directory afterwards, though `8d8a9ea` first deletes its temporary files. It also filled the disks of one node and of three, and killed and paused them, under the race detector: every acknowledged write came back.
`mutate` showed guards that no quick test held, and these now have tests: a checkpoint's ancestry and batch, a saved record without its checkpoint, an idle node's wait for a sync before it gives up log, and a sole node's making no hollow.

It found one slip nearby, which broke no promise. A follower that heard of another lineage started the library anew with entries that it had yet to show it, and then acknowledged those to a node 0
(`consensus.TestAFollowerThatFallsBehindAmidARunAnswersOnlyItsLeader`).
