# B3762: a hash was not lent until it was reaped

**How it showed.** It is what the fix of [B3201](3201-lapsed-fields-stalled-a-node.md) left. Once very many fields of a hash had lapsed together, a write to it across groups got `TRYAGAIN` until they were reaped. No release has fields that expire.

**Cause.** A lender reaped every lapsed field first, 4,096 at each attempt, so that it stored just what the home had seen.

**Fix.** A hash is lent with its lapsed fields, which the home is not shown. A repeat of the Lend shows the fields as of the loan's stamp. If the Return stores a field that had lapsed by then, the lender first takes its old expiry away.

We weighed rebuilding the hash from its live fields. That needs an entry of up to 4 MiB, and looks like a client's write to whoever reads the log.

**What is left.** A hash that has a feed must still be reaped first. Its Return would otherwise have to report old values that nobody has weighed, and might not fit in an entry. So must one with so many live fields among the lapsed that the search for them passes the limit on work.

**Test.** `group.TestAHashIsLentBeforeItsLapsedFieldsAreReaped`.
