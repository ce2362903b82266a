# B3044: the time of a change during an election had that change

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** One to three of eight deletions during another group's election were dated too late, so restoring to that time put nothing back.

**Cause.** The line had the `Until` of the cut before. Cuts share that while a group has no leader, and it then names the last of them.

**Fix.** The line has the last time that names an earlier cut than the first with the change.

**Test.** `replay.TestEachTimeOfAHistoryIsTheLastWithoutItsChange` writes random archives with loans, elections and lost cuts, restores every time, and requires the history that those restores imply.

**Cost.** None.
