# B772. `backup --partial` saved nothing soon after a merge

**Found by:** a model that tested the operator's tools.

**How it showed.** It waited 20 s for an emptied group of the stopped cell, and failed.

**Cause.** It left out only stopped groups that had slots, but another file named the emptied one as a taker.

**Fix.** It leaves out every stopped group, and names those that have slots.

**Test:** `TestAPartialBackupDoesNotWaitForAnEmptiedGroupThatHasStopped`.

**Cost.** Nothing.
