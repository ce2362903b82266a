# B3321: the changes of a group that was retired in a gap were missed without a word

**Who found it.** A model that read the walk while it tested the archive. We showed it only on an archive that a test writes by hand.

**How it showed.** A key was deleted in a group that was merged away before the next cut that the archive had. The history had neither the deletion nor a gap, so `--changed-until` would have taken the key for unchanged.

**Cause.** A hole was noticed only when a group's log did not reach the next cut that listed it. No later cut lists a retired group, and no earlier one a new group.

**Fix.** If cuts are missing between two that list different groups, the walk reports a gap. That errs on the safe side, since the logs may in fact be whole.

**Test.** `replay.TestAGroupThatIsRetiredInAGapLeavesAHole`.

**Cost.** `--changed-until` refuses a window with such a gap.
