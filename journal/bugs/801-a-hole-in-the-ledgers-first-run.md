# B801: a crash in the ledger's first run left a hole that was never reported

**How it showed.** Found by a model that tested feeds and the ledger. The ledger was killed while it first read 40 feeds. They were trimmed, and it went on without 9,165 changes.

**Cause.** Lines were printed for feeds that the cursor did not have yet, and a first run may begin such a feed anywhere.

**Fix.** A feed's starting position is saved before its first line is printed, in any run. Readers that wait together share one save. To rewind all feeds, save once and only then read would be cheaper, but a busy feed that is full would be trimmed meanwhile, and every first run would begin with a gap. So the first entries are read before the save.

**Test.** `changes.TestTheCursorHasAFeedBeforeTheOutputDoes`.

**Cost.** New feeds need further syncs of the cursor, each shared by up to 32 of them.
