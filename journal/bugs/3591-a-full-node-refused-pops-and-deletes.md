# B3591: a full node refused pops and deletes that had no token

**Found by:** a model that tried to break the fix of [B3023](3023-a-deleted-key-returns.md).

**How it showed.** A node of 64 MiB had had 30,000 writes with tokens in one group, and was then filled. At its cluster address, `BLPOP` got `OOM`, and so did `DEL` and `EXPIRE` of a list that had lately been popped. They went on before that fix, and with few tokens.

**Cause.** A full node refuses any request that makes a retry record, once those take half of a group's share. Trails are stored as such records, so requests with no token began to make them.

**Fix.** A request whose only records are trails is not refused for those. To leave the trail out would have let a deleted list come back.

**Cost.** A full node can still add about 160 bytes for two minutes for each list that blocking pops take from.

**Test.** `group.TestAFullNodeRefusesNothingForItsTrails` failed without the fix.
