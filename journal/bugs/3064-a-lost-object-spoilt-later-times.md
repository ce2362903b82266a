# B3064: one lost manifest spoilt every later time, unnoticed

A model that tested the archive deleted the newest manifest. No later time could be restored, while both statuses called the archive current.

**Cause.** A cut needs every manifest since the oldest base, and the sealer never read anything back.

**Fix.** Rule A14 of [the specification](../../spec/archive.md). The sealer begins a new history if it finds a needed object missing, or a manifest damaged. Before that it checks the label again, and that the object was not pruned meanwhile.
A piece is looked for only 100 manifests later, since a shared directory can take a minute to list another node's file, and a false alarm copies every group again.

Checking everything at each round was rejected: a large group's last base can be a day of manifests back.

**Cost.** About four more reads a second for the whole cluster.

**What is left.** A lost manifest that is new or the oldest is found within 10 s, and a piece that never arrived within about two minutes. Any other loss is found when the round gets there, at 1.6 manifests a second. Pieces are not read, so only `restore --verify` finds one whose contents are damaged. `archive status` does not know which of the old history's times were spoilt.

**Tests.** `archiver.TestAnAuditFindsWhatLaterCutsWouldLack` and `archiving.TestAnArchiveThatLosesAManifestBeginsAgain`.

The sealer also stopped for good at a last manifest that was damaged, or in cold storage. It now begins a new history, and takes the addresses for rule A10 from the manifest before.
`archiving.TestADamagedLastManifestDoesNotStopTheArchive` and `archiver.TestOnlyAHistoryThatIsDamagedOrColdIsPassedOver` show that.
