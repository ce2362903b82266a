# B3643: a piece that was cut short went unnoticed

**Who found it.** A model that tested the operator's tools on real processes.

**How it showed.** A piece was truncated in its place. After 150 s the status still called the archive current, and the latest time could not be restored.

**Cause.** The sealer's audit looked only for each object's name.

**Fix.** It also compares the size in the listing with the manifest's, which needs no further call.

**What is left.** Damage that keeps the size is found only by `restore --verify`. To find that, the sealer would have to download the whole archive again and again.

**Test.** `archiver.TestAnAuditFindsWhatLaterCutsWouldLack`, which now spoils each object in both ways.
