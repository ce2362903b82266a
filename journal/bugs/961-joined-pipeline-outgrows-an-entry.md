# B961: a joined pipeline logged an entry that no follower would take

**Who found it.** A model that tested the core suspected it from the code.

**How it showed.** Through the proxy, a pipeline woke eight `BLMOVE`s of 1 MB and then copied their target 100 times. Both followers dropped the leader's frames as malformed,
since a link carries no append of over 64 MiB. The group changed leader, and the blocked clients got `UNCERTAIN` or `MOVED`. Nothing that was confirmed was lost, and all nodes restarted.

**Cause.** A pipeline that wakes blocked requests runs again, one request at a time, into one entry. Only the first run was held to the limit of a batch, and there the copies had found nothing.
The woken requests could add 32 MiB by themselves.

**Fix.** The entry may hold what one batch may write, 9 MiB, and then one more woken request and the retry record. The rest of the pipeline gets `NOTDONE`, and the other blocked requests go into the next entry.
A first try stopped once 16 MiB had been passed. Followers dropped nothing then, but on a busy machine the leader still took its disk for stopped, and gave way.

**Tests.** `group.TestAJoinedPipelineLogsNoLargerEntryThanOneBatchMay`, which saw 68 MiB, and `TestThoseThatAJoinedPipelineWakesAreServedBeyondItsEntry`.

**Cost.** A pipeline that writes over 9 MiB together with those that it wakes has to be partly sent again.
