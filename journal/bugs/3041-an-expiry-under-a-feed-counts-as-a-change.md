# B3041: an expiry that a feed reported counted as a deletion

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** A deploy gave tickets an expiry. Once they had expired, the history said "deleted", and `--changed-until` put none back.

**Cause.** A slot with a feed logs each expiry as a removal, in the same form as a `DEL`.

**Fix.** The walk follows expiries, as for [B3040](3040-a-loan-counts-as-a-change.md). A client can delete only a key that is there, so the removal of one whose time has passed is an expiry. Reading the feed's own entry would have meant decoding streams, and trusting that no client had written one like it.

**Test.** `replay.TestAnExpiryThatAFeedReportsIsNoChange`.

**Cost.** None beyond that of B3040.
