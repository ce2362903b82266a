# B1564. A difference between replicas was forgotten when all restarted

**Found by:** the model that fixed [B1562](1562-recover-took-a-restarted-replica-that-differs.md) and [B1563](1563-salvage-took-a-replica-that-differs.md). It is what remained of those, and of [B1322](1322-a-state-that-differs-comes-back.md).

**How it showed.** A replica's state went wrong in memory, a checkpoint saved it, and its node was not emptied as the alert asks. Every survivor then restarted.
Until the next round of digests, that replica could be elected, or be the source of a recovery. Salvage could take it unless two others could be compared with it.

**Cause.** Verdicts were kept only in memory. And of two states that differed, `recover` and `salvage` took the one with the newer log, or the first.

**Fix.** From format level 12, the leader [logs its findings](../stored-findings.md), and snapshots keep them. `recover` and `salvage` read them, compare the states too, and refuse a tie.

**Tests.** `sim.TestADifferenceIsKnownAfterEverySurvivorHasRestarted`, `TestADivergedReplicaIsNotElectedAfterAllHaveRestarted` † and `TestAFindingAtTheEndOfTheLogOutlastsARestart` †.
On real processes, `rescue.TestSurvivorsThatDiffer` and `salvage.TestAStateThatDiffersIsNotSalvaged`.

**Cost.** Salvage of one or two directories now loads each replica once more, and `recover` copies the state of each survivor whose log ends where the source's does. Neither was timed.
