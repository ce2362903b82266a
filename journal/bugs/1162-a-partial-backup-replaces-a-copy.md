# B1162. A partial backup passed for a newer copy of slots that it lacked

**Found by:** a model that read the refill while it fixed B1050. It was shown only in a unit test.

**How it showed.** A partial or salvaged backup had a giver's file, but not its taker's. `recover` preferred it to an older log of the giver that still had the slots, which would leave them empty.

**Cause.** A slot that is in no file looks like one that has never moved. So the giver's file was compared by its time, although it had dropped the slot.

**Fix.** A file's time counts only for the slots that the file has.

**Test:** `TestABackupThatLacksTheTakerHasNoCopyOfAGivenSlot`.

**Cost.** The command keeps each file's list of slots in memory.
