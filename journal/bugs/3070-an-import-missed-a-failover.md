# B3070: an import missed a failover by Sentinel

A model that tested Tappet against other programs told a follower to finish 2 s after Sentinel had promoted the replica. It exited 0 without 100 writes that the new master had acknowledged.

**Cause.** It saw a failover only once the old master called itself a replica, which takes about 10 s, and never happens while that is cut off.

**Fix.** The old master does know that its replica has gone. Each survey notes the replicas, and no import or export ends well while one that it has seen is missing, or has not answered its master for 3 s. A follower says so, and gives the replica 30 s to come back.

We could have asked the missing replica for its role. But its address is as its master sees it, and one that cannot be reached proves nothing.

**Cost.** An import fails if a replica is taken away for good while it runs, and must be run again. A replica that had left before the import began is still unknown to it.

**Test.** `imports.TestAnImportDoesNotFinishWhileAReplicaMayHaveTakenOver`.
