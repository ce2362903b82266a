# B109: a disk is disowned just after another node has moved (open)

**How it showed.** Found by fresh seeds: with 7300025328, a healed cluster of four did not settle. It fails at `ed50dd1` and `c44d2fb`. It passes at `58d8208`, where it may be another run.

**What the story shows.** n3 moves to another machine, and goes back to its first with the directory that it left. The simulator counts it as recovered at 5.8 s, and moves n4 at 6.56 s.
At 6.67 s n3 learns that a copy of its disk has run since, and stops counting. n4 is a suspect, which in a group of four needs all four. So n1 and n2 are no majority, and the groups wait for an operator.

**Not mended,** and not traced further. It is not known whether n3 should have been told sooner, or the simulator should not have counted it as recovered. See [B42](42-disowned-too-soon.md).

**Test.** `sim.TestASeedInWhichADiskIsDisownedJustAfterAnotherMoves`, marked.
