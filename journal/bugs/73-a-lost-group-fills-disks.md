# B73: while one group was lost on three nodes, their disks filled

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
