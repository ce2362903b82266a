# B3761: splices got a false OOM

**How it showed.** A model that tested the core had 10 MiB of data under a limit of 64 MiB, and transactions of 120 `SETBIT`s got `OOM`. No release has splices.

**Cause.** A leader counts its uncommitted changes towards the limit on data, as if none replaced anything. A `SET` is bounded by what a request may write, but a splice counted its whole string for a few bytes of request.

**Fix.** A splice counts towards that limit only what its string grows by. The copy that the overlay holds is real, so it still counts towards the overlay's own bound of 32 MiB, beyond which writes get `TRYAGAIN` until the entry is committed.

**Test.** `kv.TestSplicesAreChargedWhatTheyAddToTheState`, in which 120 splices were charged 31 MB, and now 120 bytes.
