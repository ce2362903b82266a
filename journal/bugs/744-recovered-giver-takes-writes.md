# B744. A recovered group acknowledged writes for slots that it had given away

**Found by:** a model that followed up suspected losses.

**How it showed.** Clients of a cell with an old table got `OK` for writes across groups, which then read as absent.

**Cause.** A group serves any slot that has no tenure, and a recovery marked a foreign slot as dropped only if the log had used it.

**Fix.** It marks every foreign slot that has ever changed groups. Marking all foreign slots would be simpler, but would cost memory in clusters that have never split.

**Test:** `TestAnEmptySlotThatWasGivenAwayIsNotServed`.

**Cost.** By the size of the structure, a mark takes about 300 bytes, so up to 5 MB for each replica of a recovered group.
