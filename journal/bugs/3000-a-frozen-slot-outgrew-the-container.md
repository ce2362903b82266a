# B3000, B3001, B3002 and B3004: a frozen state outgrew the container

**How it showed.** Two models found these, one testing limits and one testing storage. With the default limit, most data in one slot, and steady writes, a checkpoint (B3000) or a backup (B3001) took a node past its whole container.
The hourly scrub took all replicas past their bound at once (B3002). With ordinary groups, a backup that froze them all made a node that was 90% full answer `OOM` (B3004).

**Cause.** The default limit left an eighth of the data and 2 GiB to spare, on the grounds that groups are bounded. A slot is not, and a backup may freeze every group. A frozen state's pages are all copied within seconds.

**First fix.** [The default was lowered](../the-default-limit-on-memory.md) to leave room for a copy of everything. That left [B3340](3340-two-readers-of-one-slot.md), and caused [B3400](3400-an-upgrade-stops-sales.md).

**Fix.** What frozen states keep is counted, moves to a file beyond half of the free memory, and slows its writers beyond three quarters. The default is that of 1.2.0 again. [The decision](../spilling.md) has the figures and the cost.

**Tests.** `filling.TestSlowBackupsOfOneFullSlotStayWithinTheBoundAndFinish` got `OOM` beside nine backups when the spilling was switched off.
`kv.TestFrozenStatesKeepLittleInMemoryThoughAllIsOverwritten` covers small and large strings and collections, and `node.TestAWriterThatOutrunsTheDiskIsSlowedWithinTheMemoryThatIsFree` the brake.
The testers' four scripts pass with the default of 1.2.0, in one run each. B3000's was a copy that keeps two nodes' files in memory, and not one. Its nodes peaked at 6,379 MiB of their 7,372.
