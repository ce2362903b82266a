# B3068: one damaged manifest blocked every restore, and every new history

**Who found it.** A model that tested Tappet with outside services.

**How it showed.** A history's last manifest was emptied, as by a file server that had lost power. No earlier time could be restored, and when the archive was turned on again it stored no cut.

**Cause.** Readers and the writer both began with the newest manifest of each history, and gave up if they could not read it.

**Fix.** A reader goes back to one of the three manifests before it, warns, and restores the times up to there, as for [B3058](3058-an-old-history-blocks-a-restore.md). `latest` is refused, with the last time that can be restored. A sealer that finds its own last manifest damaged begins a new history, and a damaged one of an earlier history no longer stops it.

**Tests.** `replay.TestAManifestThatCannotBeReadSpoilsOnlyItsOwnTimes` and `TestADamagedLastManifestDoesNotStopTheArchive`.

**Cost.** The new history copies every group again.
