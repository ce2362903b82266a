# B3664: a watched transaction changed its home

**How it showed.** A model that checked a record of clients' requests found it. A transaction watched a key, counted in another group, and then wrote a large hash beside the watched key. Release 1.2.0 ran it, and the proxy now gave the error about 4 MiB.

**Cause.** The fix of [B3243](3243-a-watched-copy-was-not-equal.md) sent a watched transaction to the slot of its first command, so that a copy with no `WATCH` would meet its tally. The watched key's group then became a lender.

**Fix.** Only an address that sends tallies does that. The proxy, and a plain address of a cluster that has not finished its upgrade, keep the old home, and recognise a copy by the slot that it would have had.

**What is left.** At a plain address the change stays, since a tally is in the home, and a copy knows nothing of its original's watches. To go back would let such a transaction run twice. A program that meets the error there must put a command on the large key first. The manual now says which key is the home.

**Tests.** `forward.TestAWatchedTransactionGoesToItsFirstKeyUnlessItHasATally`. `TestTheCopyOfAWatchedTransactionIsRefused` passes unchanged.
