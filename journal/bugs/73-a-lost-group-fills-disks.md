# B73: while one group is lost on three nodes, their disks fill (open)

**How it shows.** Three nodes start without a file. The groups that are whole go on, but those nodes release no log: in the simulator, 48 KB became 577 KB.
Once their disks are full, every group of the cell stops. Nothing is lost. The group is reported as down from the start, and the disks' alerts come later.

**Cause.** The log that the start found may be the only copy of that group ([witness.md](../witness.md)), and a log can only be released from its oldest end.

**Not mended.** What is written after the start has nothing of the lost group, so those files could go. But once the missing file is back, a start must read across that gap, and needs three things
from it: the worst doubt of any start in it, the groups that wrote in it, and those that were dropped in it. A later start may also lose a group whose only copy is in the files that the first would delete.
That is a new rule for judging a disk. It belongs in [witness.murphi](../../spec/witness.murphi) first, as a mistake in it turns an outage into lost writes. It has not been tried.

**Test.** `TestALostGroupDoesNotFillTheDisks`, marked. It also puts the files back, so it holds a fix to keeping them of use.
