# B3241. A node that woke from a pause sent a write that had long been resent

**Found by:** a model that recorded resent writes under faults.

**How it showed.** A busy node paused for 6.5 s. Its clients timed out, closed and resent at another node. When it woke, 18 to 59 `INCR`s ran twice.

**Cause.** A leader remembers a settled write for 3 s, and so puts off any batch that is over 1.5 s old. It took that age from the token, which is made as the batch leaves. A batch that was still queued at the pause left with a new one.

**Fix.** A batch now says when its loop last began to look for the ends of connections, and the leader goes by that. No copy of a client that closes can have run before then.

A look at the deadline just before sending would have cured only the default patience. The time at which the write arrived would do too, but would give a second trip to every batch of a bulk load that is 1.5 s deep.

**Cost.** Six bytes and two readings of the clock for each batch. The form belongs to format level 13, which no release has had.

**Test.** `command.TestABatchIsPutOffByTheAgeOfItsWritesAndNotOfItsToken`.
