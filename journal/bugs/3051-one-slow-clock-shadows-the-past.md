# B3051: one slow clock made an old time restore a later state

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** With one node of three down and a restart, a clock that was 40 s behind dated the cuts. That began a new history in the past, which counted in place of the right one for good.

**Cause.** While two clocks disagree and the third is unheard, the agreed time is the earlier one. The sealer went by that.

**Fix.** In a dispute it takes the later clock if the earlier is before the last cut, which it reads from group 0.

**Other ways.** Issuing no cut in a dispute would stop the archive for as long as a node is down, and with it splits and merges. Always taking the later clock would go wrong for one that is fast, which was harmless before.

**What is left.** If the nodes were down for longer than the clock is slow, nothing shows which is right. Cuts are then dated too early until the dispute ends, but hide no others. If all clocks are set back by over 10 s, some times come twice. Those named the later cuts, and are now refused unless `--history` chooses (`replay.TestATimeThatCameTwiceMustBeChosen`). `--changed-until` is refused across them.

**Test.** `archiver.TestADisputedClockDatesNoCutBeforeTheLast`.

**Cost.** None.
