# B1113: a read that waited for slices saw a hold over a second after its end

**How it showed.** A model that tested the fix of [B1010](1010-slices-of-several-groups.md) found it. Three groups of a node each got a request that ran in slices, and a `GET` sent 1.11 s after a hold's end got its holder.

**Cause.** No time is logged while a request has its group to itself. The reads that had waited were then answered from the committed state, before the next stamp.

**Fix.** During the rest that follows slices, reads run at the leader's own time, as they do behind a write. One that meets an expiry waits until that is committed.
To log time while the request waits for its turn would have left the second of its own slices, and a commit more.

**Test.** `group.TestAReadAfterSlicesSeesNoHoldThatEndedMeanwhile`.

**Cost.** For as long as the slices took, that group's reads wait for the writes before them.
