# B1190: an import from a replica deleted the copy of an evicted key, and said "verified"

**How it showed.** A model that read the fix of B796 suspected it. The master evicted a hold between the two passes, and the hold was then on neither side.

**Cause.** A replica gets an eviction as a `DEL`, and its `evicted_keys` stays 0.

**Fix.** If a key that the import has met leaves a replica before its expiry, the target keeps it, even with `--prune`. It is listed, and the exit status is 1. Asking the master was rejected, as in [B802](802-an-import-from-a-stale-replica.md).
A key that goes before it is first read cannot be told from one that went before the import, or that expired. The result says where to look for those.

**Test.** `imports.TestTheCopyOfAKeyThatAReplicasMasterEvictsStays`.

**Cost.** A key that a client deletes during an import from a replica is kept and listed too, until another import prunes it.
