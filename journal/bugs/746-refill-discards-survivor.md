# B746. A refill discarded writes that a survivor held

**Found by:** a model that tested the operator's tools.

**How it showed.** A survivor had missed a merge, and 367 sales that it held were gone after `recover --backup`.

**Cause.** A taker whose log lacked one handoff was refilled whole, and the giver dropped its own later copy.

**Fix.** A group keeps the slots that it has. A slot goes back to the earlier owner whose log has it, which then hands it over again. [recovering-by-slot.md](../recovering-by-slot.md) has the options.

At first a slot did not go back to a group that was still in an older handoff, because that group's tenures must stay below the handoff's version, and so below the slot's last one.
It now does. Until the slot has been handed over again, a backup waits for its taker.

**Tests:** `TestEachSlotGoesToItsNewestCopy` and `TestASlotGoesBackToAGroupThatIsInAnOlderHandoff`.

**Cost.** The handoffs are made a second time.
