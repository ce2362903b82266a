# B1954: an archive hid the backup in whose place it was put

**Who found it.** A model that tested the archive from its manual. It was never in a release.

**How it showed.** `tappet config URL archive DIR` took a directory that held a backup. `tappet restore` then saw only the archive, even after that had been turned off.

**Cause.** A restore takes any place with the archive's label for an archive, and the setting looked only for another archive.

**Fix.** The setting refuses a place that has a backup's manifest. It does not ask for an empty place, since a mounted file system has `lost+found`, and a bucket may be too large to list.

**Test.** `archiving.TestAnArchiveDoesNotHideABackup`.

**Cost.** None.
