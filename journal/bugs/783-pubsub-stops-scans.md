# B783: PUBSUB CHANNELS stopped every scan of a node

**How it showed.** It was found by a model that tested the guards. Eight searches of 3,000 long channels with a long pattern kept another user's `SCAN` waiting for over 30 s, although their client had gone.

**Cause.** The search held the lock that scans need, had no limit on its work, and took the pattern's length times the channel's for each match.

**Fix.** Searches of channels take turns on a core of their own, for which they wait a second at most. One search may make 64 million comparisons, and [matching is linear](794-scan-cannot-pass-a-long-member.md). To take the scans' lock for a few channels at a time would still let a thousand searches starve a scan.

**Test.** `front.TestScansAndSearchesOfChannelsDoNotWaitForEachOther`.

**Cost.** A flood of searches gives other searches `TRYAGAIN`.
