# B3036: turning the archive off dropped writes, and exited 0

A model that tested the archive took the place away for a moment, sold 100 seats and set `archive` to `off`. The command printed "off", and the archive never got those sales.

**Cause.** The fix for [B1951](1951-turning-the-archive-off-dropped-a-second.md) waited 5 s and then went ahead, so that an archive whose place had failed could be ended.

**Fix.** It waits 7 s and then refuses, saying why the archive is behind. The nodes still hold the writes, so they arrive once the place is back. `--accept-loss` ends the archive all the same. A cluster that has given up its place needs no flag, since it can never write there.

We rejected going ahead with an error status, because the writes would be gone by the time the operator read it. A move to another place is not refused: it is the remedy for a place that has failed, and the new history's bases have every write.

**Cost.** A script that turns off an archive which is behind now fails, and needs the flag.

**Test.** `archiving.TestAnArchiveThatLacksWritesIsEndedOnlyByForce`.
