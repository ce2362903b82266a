# B1368: replicas did not compare their retry records

**Who found it.** A model that read the project's records for admitted faults. No replica is known to have differed.

**How it showed.** A replica with a wrong retry record would have agreed with the others in a scrub, and could then have led, and repeated a wrong reply.

**Cause.** Records were left out of the hash, because those from snapshots before release 1.0 differ between replicas.

**Fix.** From format level 11, a leader asks for them to be hashed too, once it has led for longer than any record lives.

**What is left.** The times of spent tokens stay out. After an upgrade from such a snapshot they can differ for good, and a false alarm would take a sound node's leaderships away.
A leader could make them equal once, by logging its own closed spans at a moment when no entry under way closes another. That needs a new kind of effect, for at most 32 spans a group, and has not been built.

**Tests.** `group.TestADigestCoversRetryRecordsOnceAllAreTheLeadersOwn`. `TestADigestCoversTheTimesOfSpentTokens` is marked.

**Cost.** A scrub also hashes up to a minute's records.
