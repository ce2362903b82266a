# B36: nodes that were heard, but heard nothing, kept a majority from standing

Found by an independent review of `8d8a9ea`.

**How it showed.** Two nodes could send but not receive, with round trips of 300 ms. The other three had no leader for 22 s.

**Cause.** A replica that grants a pre-vote puts off its own attempt, to let the rival go first. The deaf nodes asked again before that wait was over, without end.

**Fix.** A replica puts off each attempt only once.

**Test.** `sim.TestDeafNodesKeepAMajorityFromStanding`.

**Cost.** None.

**Review.** An independent review read the timer for another way to put off an attempt without end, and found none: the wait for disks starts anew only with a new term, which a deaf node cannot begin.
