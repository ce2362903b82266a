# B3097: a store that had died was called valid

A model that tested the programs which give verdicts killed the store a tenth of the way into a slow run. Nine requests in ten failed, and `bench backend` said valid.

**Cause.** The checker asked the store only about scripts of unknown outcome, and at a low rate there were none.

**Fix.** It reads every train back, as for [B3099](3099-lost-trains-went-unseen.md). If it cannot, there is no verdict.

**Cost.** Such a run ends 30 s later.

**Test.** `tools.TestTheBackendLoadHasNoVerdictOnAStoreThatIsGone`.
