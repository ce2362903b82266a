# B3647: a takeover went ahead although it could not check

**Who found it.** A model that tested the operator's tools on real processes. The README had admitted the other cases.

**How it showed.** A site yielded to its standby, and was switched off. `restore --take-over` from its archive exited 0, and two clusters sold one seat under one URL. The same could happen beside old nodes that were cut off, and from any backup.

**Cause.** The guard of [B3048](3048-take-over-of-a-live-cluster.md) took silence for proof.

**Fix.** An old node counts as gone only if its address refuses connections, or belongs to another cluster, both before and after the 10 s of watching. Manifests name the cluster's standby.
In any other case the command changes nothing, and asks for `--old-is-stopped`: for an address that times out, a cluster that had a standby, a backup, and an archive that lists no nodes. A node that answers is refused even then.

**Cost.** Machines that are powered off usually time out, so most takeovers now need the flag, and scripts must add it. A firewall that rejects connections still looks like a stopped node.

**Tests.** `TestNoClusterIsTakenOverThatCannotBeSeenToBeGone` and `TestEachTakeOverKeepsTheClientsOfTheOnesBefore`.
