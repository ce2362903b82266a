# B2042: a clone at its original's addresses takes over the archive

This is what is left of [B2041](2041-a-clone-of-a-silent-original.md).

**How it shows.** A cluster is down. A clone of its disks starts at the same addresses, as in a separate network that can reach the same bucket, and goes on with the archive.
`restore --at latest` then gives the clone's keys, and the original's seconds expire after the clone's `archive-keep`. If the original comes back, it gives up the place, with an alert.

**Why it is open.** [The clone sees just what a restarted original would.](../incurable.md#b2042-a-clone-at-its-originals-addresses)

**Test.** `archiving.TestACloneAtTheOriginalsAddressesLeavesItsArchiveAlone` is marked.
