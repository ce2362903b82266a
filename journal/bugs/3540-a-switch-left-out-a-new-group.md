# B3540: a planned switch left out a group that the site still took for new

**How it showed.** A model that was working on speed found it. A change to when leaders tick made every simulated seed play differently, and `TestSitesSwitchWithNoLoss` failed at seed 5: six acknowledged sales had lost their keys in one group.
It has been seen only in the simulator. Our first guess was that the change itself had lost entries, but the maps of the run showed otherwise.

**Cause.** A standby adds a mirror for each of the primary's new groups, and its map marks that as being founded until its own controller has seen it commit. A group with that mark is taken to have no slots, so it is left out of the site's cuts.
But the standby takes its slots from the primary's shape, and that did not clear the mark. In the run, the site opened with the mark still set, served writes in that group, and was switched back within a second.
Its final cut left the group out, so the other site opened without those writes. A cut for a promotion could have left it out in the same way.

**Fix.** A standby takes a shape only from a whole record, and each mirror of that has committed. So taking the shape now clears the mark of every group that the shape has as founded. It costs nothing, and changes no format.

**Tests.** `placement.TestAMirrorThatIsInAWholeCutIsInTheSitesOwnCuts` fails without the fix. `TestSitesSwitchWithNoLoss` passes again, unchanged.
