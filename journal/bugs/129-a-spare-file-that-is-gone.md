# B129: a spare log file that was deleted stopped a running node's writes

**How it showed.** Found by an independent AI model that tested the disk code, which deleted the oldest log file of a running node, as one might to make room. The node acknowledged nothing from then on, and said that it waited for room.
On three of five nodes, that stopped every group until they were restarted. Nothing was lost.

**Cause.** Once the file was no longer needed, the log tried to reuse or remove it, and took the error for a full disk.

**Fix.** A spare file that is gone is as good as removed. One that goes while it is still needed is missed at the next start, as before.

**Test.** `wal.TestASpareSegmentThatIsGoneStopsNoWrite`. In the reproducing script the writes now go on.

**Review.** An independent AI model moved 2,816 files away from running nodes, with kills and power cuts, and got no stale answer. No write was lost whose files still existed.

**Cost.** [B131](131-a-file-in-the-hollow.md) can now come about. And a single node whose whole store is emptied under it goes on confirming writes, where it soon stalled. Neither way can it start again.
