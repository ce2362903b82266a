# B841: bench took a reply of the wrong type for a free seat

**How it showed.** Found by a model that tested the checker, bench and torture. 479 integers and arrays passed as valid reads, and a short `MGET` made it panic.

**Cause.** The stock and lean drivers looked at neither type nor length.

**Fix.** All drivers end such a call with `resp.ErrMisfit`, and one of those fails the run.

**Test.** `bench.TestAReplyThatDoesNotFitIsNoAnswer`.

**Cost.** None.
