# B3823: a function with no declared key passed an earlier command of its pipeline

**How it showed.** A model that tested the latest fixes found it. At a cluster address, a pipeline had `SET k first` and then an `FCALL` with no keys that appends to `k`. The `SET` got `MOVED` and the function ran, in 8 of 8 tries. The client resent the `SET`, which overwrote what the function had written. No release has this bug.

**Cause.** The fix of [B3090](3090-a-keyless-function-borrows.md), in 961d0ffb, had the address relay such a call to its first key's group. A relayed call is not entered in its connection's pipeline, so it met no bar.

**Fix.** 69fba128 undoes that fix. To make relayed calls heed and set bars would have left [B3821](3821-a-resent-function-ran-twice.md), so we did not try it.

**Cost.** B3090 is open again.

**Test.** `front.TestAFunctionThatDeclaresNoKeysPassesNoCommandThatWasTurnedAway`. Before the change, its function got `OK`.
