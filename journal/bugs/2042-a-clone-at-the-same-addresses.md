# B2042: a clone at its original's addresses takes over the archive

This is what is left of [B2041](2041-a-clone-of-a-silent-original.md).

**How it shows.** A cluster is down. A clone of its disks starts at the same addresses, as in a separate network that can reach the same bucket, and goes on with the archive.
`restore --at latest` then gives the clone's keys, and the original's seconds expire after the clone's `archive-keep`. If the original comes back, it gives up the place, with an alert.

**Why it is open.** [The clone sees just what a restarted original would.](../incurable.md#b2042-a-clone-at-its-originals-addresses)

**How it was narrowed.** A clone on other machines has other network cards. The map now [follows the cluster's machines](3648-a-cluster-took-itself-for-a-clone.md), and a sealer writes and prunes nothing if all that answer at the old addresses have other cards.
A restart, a power cut and a replacement of machines one by one go on as before. A cluster whose machines are all replaced at once stops archiving, with an alert, as one that gets new addresses does.
The bug is left where there are no cards to see, as in most containers, where a clone keeps its original's, and where it runs on the very same machines.

| Also weighed | Why it was not built |
|---|---|
| Wait for the operator after `recover`. | A recovered cluster would have no archive just after a disaster. A clone that is recovered at other addresses, or on other cards, is stopped already. |
| Begin a new history after each start with no witness, and never prune the earlier ones unasked. | It would save the original's times. But each power cut would open a gap while all groups are copied again, and keep data beyond `archive-keep` for good. `latest` would still be the clone's. |

**Tests.** `archiver.TestACloneOnOtherHardwareIsNotInItsFleet`. `archiving.TestACloneAtTheOriginalsAddressesLeavesItsArchiveAlone` runs on one machine, and is marked.
