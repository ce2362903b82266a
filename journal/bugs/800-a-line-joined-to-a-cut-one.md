# B800: a disk that was full for a moment made the ledger lose a sale

**How it showed.** Found by a model that tested feeds and the ledger. A whole line was joined to one that the full disk had cut short, and the cursor passed it.

**Cause.** The readers of other feeds went on writing after one had failed.

**Fix.** The follower keeps its first failure to write, and writes nothing after it. It keeps a failure to sync in the same way, since a second sync can succeed without the data.

**Test.** `changes.TestNothingIsJoinedToALineThatWasCutShort`.

**Cost.** None.
