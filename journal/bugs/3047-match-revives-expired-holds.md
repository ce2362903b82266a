# B3047: putting keys back from a backup lengthened holds

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** A hold with 6 s left came back after a backup that had taken 8 s.

**Cause.** Every group was dated by the backup's end.

**Fix.** From format level 13 the manifest says when each group was frozen. A cut of the archive is dated by its `Time`, and no longer by its `Until`. Dating all groups by the backup's start would need no new field, but a cluster without writes across slots freezes each group only when its turn comes, and holds would then end early.

**What is left.** Earlier and salvaged backups have no such times. They still err towards longer holds, so the command lists each key that it puts back with an expiry, and exits 3 (`replay.TestAKeyThatExpiresIsListedIfItsBackupHasNoDates`).

**Test.** `backup.TestAGroupIsDatedByItsFreezingAndNotByTheEndOfTheBackup`.

**Cost.** A few bytes a group.
