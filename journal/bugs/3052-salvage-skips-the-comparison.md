# B3052: a directory that lagged switched off the comparison in salvage

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** With two current directories that differed, salvage refused. Given a third that was far behind, it saved the wrong state and called the backup proven.

**Cause and fix.** This is B2293, which had been found and fixed separately by the time that we took it up. [B3065](3065-salvage-sees-a-false-tie.md) has since replaced that code.

Salvage now also says so if the replica that it saves could be compared with no other. We did not make such a backup unproven: that word is about acknowledged writes, and a single node has never had anything to be compared with.

**Test.** The case "the third replica is far behind" of `TestAStateThatDiffersIsNotSalvaged`.

**Cost.** None.
