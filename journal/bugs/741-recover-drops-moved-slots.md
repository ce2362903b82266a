# B741. `recover` deleted slots that its survivor held

**Found by:** a model that tested the operator's tools.

**How it showed.** After a power cut during a split, `recover` exited 0, and seats that had been sold before the split were free.

**Cause.** A node saves a map up to 100 ms after others act on it, so the logs can hold a whole handoff that no saved map has started. The map's table overruled the logs.

**Fix.** `recover` asks each group's newest log for its tenures, and corrects the map where they are later. [recovering-by-slot.md](../recovering-by-slot.md) has the options.

**Test:** `TestEachSlotGoesToItsNewestCopy`.

**Cost.** A plan copies each stopped group once in its source's memory. Every node that is up must run this release.
