# B1756. Rebooted nodes said that they waited for four nodes while four were up

**Found by:** a model that checked the manual's promises under faults.

**How it showed.** All five nodes lost power. Four came back, one of them on files that had been copied back. Nothing was served until the fifth started.
The manual said that four suffice, three nodes logged that they were waiting for four, and the copy asked for a majority to be started, which it had been.

**Cause.** The wait is right, since a copy counts for nothing. The messages and the manual left that out.

**Fix.** A rebooted replica says how many voters it has heard to be on copied, old or damaged disks, and that they do not count. If too few are left, it says that it needs an operator. The manual says the same.

**Test.** `sim.TestRebootedNodesSayThatACopyDoesNotCount`.

**Cost.** None.
