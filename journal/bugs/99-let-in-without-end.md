# B99: the successor of a node that was being removed was let in again without end

**How it showed.** Found by an independent AI model that tested the operator's tools. While a stopped group held up the removal of a dead node, an empty node under its name and address was let in, removed and let in again, at 8 maps a second.

**Cause.** A wipe undoes no removal, so the empty node inherits the removal, and is soon out. The name then falls back to the dead node, for which peers still call at that address.
The removed node took that for the calls of a successor whose place it should take back, and so inherited the removal again.

**Fix** (`successor`). Only a namesake that is active has a place to give back. The node now exits, and says that it was removed.

**Test.** `cluster.TestTheSuccessorOfANodeThatIsLeavingLeavesOnce`. In the reproducing script the map passed version 180 and went on rising; now it stays at 18.

**Cost.** None.
