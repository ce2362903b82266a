# B1160. An old log made `recover` empty groups that had current data

**Found by:** a model that tested the fix of [B976](976-a-restore-that-cannot-end.md). Its script was lost, so the case was worked out again from the code, and may not be the very same.

**How it showed.** A node of group 1's cell died during a restore. The restore finished, and the cluster was split and sold more seats. That node was later its cell's only survivor, while two nodes of the other cell had current logs.
`recover` discarded the logs of the groups that the split had added, and 240 of the 500 later sales that those nodes held were lost. It would also have emptied the groups of a cell that was only switched off, with no backup.

**Cause.** Group 1's newest log was closed, so the restore passed for unfinished. Every log with no record of that restore then passed for an older one.
Three functions each guessed part of this, from keys, tenures and neighbouring logs.

**Fix.** One file, `rescue/restore.go`, now makes the whole judgement, by rule F7 of [spec/recover.md](../../spec/recover.md). Only groups that still have their majority can say that a restore is unfinished.
A taker inherits its giver's record of the restore, so each log shows its own age.

**Other designs.** To take any opened log as proof of the end would fail when only old logs survive. To record the map's version at the restore, and compare tenures with it, would need a new format of snapshots,
and would tell nothing once the restored groups' own logs were gone. Both were only reasoned through.

**Tests:** `TestALogIsPlacedBeforeDuringOrAfterTheRestore`, and the seeded `TestEachSlotOfARestoredClusterStaysAsNewAsItsBestSurvivingCopy`.
The latter showed that a refill can replace the last record of the restore, so keys that came from the given backup no longer count as the cluster's own.

**Cost.** See [B1161](1161-closed-for-a-restore-that-is-over.md). A handoff's Begin carries a few bytes, which release 1.0 ignores.
