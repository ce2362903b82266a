# B746. A refill discarded writes that a survivor held

**Found by:** a model that tested the operator's tools.

**How it showed.** A survivor had missed a merge, and 367 sales that it held were gone after `recover --backup`.

**Cause.** A taker whose log lacked one handoff was refilled whole, and the giver dropped its own later copy.

**Fix.** A group keeps the slots that it has. A slot goes back to the earlier owner whose log has it, which then hands it over again. [recovering-by-slot.md](../recovering-by-slot.md) has the options.

**Test:** `TestEachSlotGoesToItsNewestCopy`.

**Cost.** The handoffs are made a second time.
