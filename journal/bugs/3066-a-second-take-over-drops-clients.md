# B3066: a second takeover turned away the clients of the first

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** B took over from A, and C from B. The programs still named A, and C refused them.

**Cause.** `former-id` held one id, and neither a backup nor the archive recorded it.

**Fix.** From format level 13 it is a list, which backups, salvaged backups and the archive's manifests record. A takeover serves the old cluster's id and all of those.

**Test.** `TestEachTakeOverKeepsTheClientsOfTheOnesBefore`.

**Cost.** None.
