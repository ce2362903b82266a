# B73: while one group was lost on three nodes, their disks filled

Found by an AI model, following a lead.

**How it showed.** Three nodes started without a file. The groups that were whole went on, but those nodes released no log: in the simulator, 48 KB became 577 KB.
Once their disks were full, every group of the cell stopped. Nothing was lost.

**Cause.** The log that the start found may be the only copy of that group ([witness.md](../witness.md)), and a log could only be released from its oldest end.

**Fix** ([bridge.go](../../internal/disk/bridge.go)). A start that missed something keeps every file that it found. Those that the process adds are deleted as usual, which leaves a *hollow*.
Each frame in them has a *bridge*: the checksum of the last frame that is kept, and the groups that have written, or been dropped, since. A start that crosses a gap by a bridge treats those groups as after
any long gap, and spares the rest. That is W5, in [witness.murphi](../../spec/witness.murphi). A start need not know whether the gap was meant.

- Every group that wrote in the hollow has a base after it, and the lost group wrote nothing. So a start comes to the same replicas with the hollow as without.
- The hollow hides no doubt: only a start writes one, and that frame is kept.
- A later start that loses another group keeps all that *it* found, and begins a hollow of its own.

To move the found log aside would have left two logs for a start to choose between, and a file that is put back would have gone into the wrong one.

**Tests.** `TestALostGroupDoesNotFillTheDisks`, `TestCrashAtEveryStepOfHollowing`, `TestALaterStartLosesAnotherGroup`, `TestABridgeSparesOnlyThoseThatLostNothing` and
`TestAReplicaThatWasDroppedInAHollowStaysDropped`, with six planted bugs; `disk.TestAStartNamesTheMissingFileAndNotTheHollow`.

**Cost.** While a group is lost, each frame has a byte or two for each group, and log files are made and deleted instead of reused. The bridge is part of format 7.

**What is left.** Each restart in that state keeps one more log of the usual length. If the last kept frame is damaged too, the lost group comes back amnesiac, as after any long gap.
A cluster's only node makes no hollow; it serves nothing until it is vouched for, which ends the keeping.

**Review.** An independent review read each way in which a segment is kept, reused or deleted, and lost nothing. In 250 simulated runs a node was killed or lost its power five times, on a disk that was
now and then full, while one or two groups were lost. Each directory was then opened 150 times with up to three segments missing, damaged, older, or put back into a hollow: no replica that had
forgotten anything was believed. Real directories of 8d8a9ea and f1ed660 lost a group, gained two hollows, and had every key once the files were back.

It found one slip. A hollow of exactly one frame was judged by W4, whose summary does not say who was dropped, so such a replica came back as an amnesiac.
The bridge is now asked first (`disk.TestAHollowOfOneFrameBringsNoReplicaBack`).
