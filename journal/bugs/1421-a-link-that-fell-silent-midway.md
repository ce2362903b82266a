# B1421: an import said "verified" though its replica's link had fallen silent

**How it showed.** Found by a model that tested the fix of [B802](802-an-import-from-a-stale-replica.md). The link went silent early in the first pass, and 200 sales from long before the check were missing.

**Cause.** The check began once the replica's offset differed from that at the import's start. One early write was enough for that.

**Fix.** The offset must move after the first pass has ended, and again after the check, so that the import can say whether the source was written to meanwhile.

**Test.** `imports.TestAReplicaWhoseMasterFallsSilentMidwayVerifiesNothing`. Its first version paused the master's writes, but such a master still pings.

**Cost.** An import from the replica of an idle master waits for two pings, which takes up to 20 s.
