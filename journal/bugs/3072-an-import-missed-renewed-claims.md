# B3072: an import missed claims that were renewed or handed back

**How it showed.** A model that tested moving in found it. `XCLAIM … JUSTID` and `XCLAIM … IDLE` at the source did not reach the target, and the import said verified. `XAUTOCLAIM` then took the wrong jobs.

**Cause.** Those commands change only the time of a delivery. The source does not name the key, and the digest had no times, since the two sides never show quite the same.

**Fix.** The times are compared by themselves, as expiries are, in every comparison of a stream and in a follower's look at its groups. A copy's may be up to 1 s earlier or 5 s later.
To copy every stream with pending entries again at the switch would have lengthened the stop, and mended no second import.
The times have no part in judging whether a copy is the import's own, because a slow write or a step of the target's clocks would then pass for another client's change.

**Cost.** The import keeps two times and a hash for each pending entry. A second import without `--replace` now lists a stream whose claims differ.

**Test.** `imports.TestAnImportKeepsClaimsThatWereRenewedOrHandedBack`.
