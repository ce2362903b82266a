# B3880: a script that writes only between two times borrows its key

**Open.** It is what the fix of [B3820](3820-a-script-with-a-deadline-borrowed-its-key.md), f28e4d7c, left. The model that made that fix found it by reading, and showed it only in a test of the package. It comes from the fix of [B3660](3660-a-resent-script-went-to-another-slot.md), in 961d0ffb, so no release has it.

**How it shows.** A script declares no keys, and uses its key only if `TIME` lies between two limits. It then borrows that key, and so fails if that has over 4 MiB. So does one that uses another key first once its deadline has passed. To declare the key avoids it.

**Cause.** Its slot is found by runs at two fixed times, and neither comes to the key.

**What we weighed.** The slot of the run at the true time would serve these scripts. But one that also names its key by `TIME` would then send its copy to another slot and run twice, which is worse than a refusal.

**Test.** `script.TestAWriteThatDeclaresNoKeysAndChecksAPeriodGoesToItsKey` is marked.
