# B27: one SCAN copied any number of keys that share a hash

Found by an independent review of `8d8a9ea`.

**How it showed.** A writer forged 28 MB of keys with one slot and hash. Each `SCAN 0 COUNT 1` then copied all of them, and 24 at once took the node past its bound.

**Cause.** A cursor is a slot and a hash, so it cannot point between such keys. The reply of a command that runs off the loop asked no budget.

**Fix.** It has one, of 256 KiB, which is about three times what a group otherwise finds. A scan first returns all that comes before such a crowd, and then an `ERR` that gives the cursor after it.
A wider cursor would not help: it must mean the same on every replica, so its hash can be forged too. A `SCAN` also stops asking further groups once it has seen 64 KiB of keys; it could gather 4 MB.

**Tests.** `TestScansOfKeysWithOneHashTakeNoNodePastItsMemory`, `TestScansOfKeysWithOneHashKeepToTheMemoryBound` and `TestAScanFindsEveryKeyButThoseThatCrowdOneHash`.

**Cost.** Keys that were forged so cannot be listed by `SCAN`, and whoever may write can make others' scans meet that error. They can still be read, deleted and backed up.

**Review.** An independent review read the scan, and found no way to hide a key in silence: one that shares the forged hash is left out with the crowd, behind the error.
Honest keys stay under the budget, and backups do not scan. A stock client's iterator stops at the error.
