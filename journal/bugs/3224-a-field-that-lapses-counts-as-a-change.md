# B3224: a field that had expired counted as a change

**Who found it.** A model that tested expiring fields on real processes. It was never in a release.

**How it showed.** A deploy deleted the sold fields of some hashes, and a hold in each ran out afterwards. `restore --changed-until` took them all for changed later, and put nothing back.

**Cause.** The leader reaps a field with the same effects as an `HDEL`, and a hash that has no field left with that of a `DEL`.

**Fix.** Those effects now carry one byte that says so, which replicas ignore and the walk reads. Only format level 13 has such hashes, so no earlier log lacks it.
Following the deadlines, as [B3041](3041-an-expiry-under-a-feed-counts-as-a-change.md) does for keys, would not tell the last field's expiry from a client's `DEL` without keeping every field's name.

**Test.** `replay.TestAFieldThatLapsesIsNoChange`.

**Cost.** One byte of log for each field that is reaped.
