# B1930: retry records multiplied when a slot kept returning to a group

**How it showed.** In [a slow seed of the simulator](../pops-in-an-outage.md#the-slow-seed), one group had 114,687 retry records for 1,711 tokens.

**Cause.** A group keeps the records of a slot that has left, until they expire after 30 s. If the slot returned before then, the group took them in again, and later exported every copy. Ten moves made 89 of one record.

**Fix.** The taker's leader logs no record that its group still has, with the same token and reply. The record that stays has been kept for 30 s by the time that it expires.

Two other places were considered. An export could send each token once, but every return would still add a copy. A replica could drop the copy as it applies it, but one of release 1.1 would not, and their digests would differ.

**Cost.** One look-up for each record that moves.

**Test.** `kv.TestRecordsDoNotMultiplyWhenASlotReturns`.
