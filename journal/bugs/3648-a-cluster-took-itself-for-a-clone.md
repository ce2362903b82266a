# B3648 and B3649: a cluster that had moved took itself for a clone

**Who found it.** A model that tested the operator's tools on real processes.

**How it showed.** Nodes got new addresses one at a time, while the place was down (B3648), or while the archive was off or the site was a standby (B3649). The archive never went on.

**Cause.** The rule against clones, A10, compared the nodes' addresses with the last manifest's. Nothing recorded that a move had been gradual if no manifest was written meanwhile.

**Fix.** The map has a *fleet*, which is an id and some of the machines (A15 of [spec/archive.md](../../spec/archive.md)). The leader of group 0 updates the machines while one of them still answers, and manifests have the id.
A list of former addresses was weighed first. It would have no bound, or would lose the one address that the last manifest has.

**Cost.** Once a cluster has had an archive, the leader of group 0 asks up to 16 nodes where they are, every 5 s. A new sealer asks them once, which delays its first manifest by 1 s if one of them hangs.

**Tests.** `archiving.TestAClusterThatHasMovedNodeByNodeKeepsItsArchive` and `archiver.TestAFleetKeepsAMachineThatIsSilent`.
