# B769. A restore never finished on links that lose packets

**Found by:** a model that tested power cuts and slow links.

**How it showed.** With 2% loss at round trips of 100 ms, each run gave up after 21 s.

**Cause.** A batch that was not committed in 1.8 s was sent again whole, behind itself.

**Fix.** The restore halves what it sends at once after each failure, and doubles it after each quick success. Having the node wait for the first attempt would send less, but a request's outcome is not kept past its deadline.

**Test:** `TestARestoreSendsLessAtOnceToAGroupThatCannotCommitAWholeBatch`.

**Cost.** A few requests after an election are smaller.
