# B3042: the history dated a write across groups too late

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** For a write that straddled a cut, the printed time restored the state with that write. With one busy client, 17 to 28 of 61 cuts had one.

**Cause.** The lender's part was dated by the lender's log. A cut has it as soon as it has the home's outcome.

**Fix.** The walk notes the outcomes that touch wanted keys, and gives each part its outcome's date. If a walk ends before the loan does, it takes the part from the outcome. Taking every part from its outcome would have been shorter, but gives no order against the lender's own writes between the same two marks.

**Test.** `replay.TestEachTimeOfAHistoryIsTheLastWithoutItsChange` writes random archives with loans, elections and lost cuts, restores every time, and requires the history that those restores imply.

**Cost.** The walk decodes every outcome, and keeps those that it wants.
