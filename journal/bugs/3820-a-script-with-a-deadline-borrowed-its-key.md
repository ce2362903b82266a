# B3820: a script that checked a deadline had to borrow its key

**How it showed.** A model that tested the latest fixes found it. A script declared no keys, returned early if `TIME` was past a deadline, and otherwise wrote to a sorted set of over 4 MiB with a fixed name. All 6 calls got the error about 4 MiB. No release has this bug.

**Cause.** The fix of [B3660](3660-a-resent-script-went-to-another-slot.md), in 961d0ffb, finds such a script's slot by a run at a fixed time in 2033. The deadline had passed by then, so that run used no key.

**Fix.** Since f28e4d7c, a script that uses no key in 2033 is tried in 2001 too. The slot still depends only on the request. We did not undo the fix of B3660, since that bug ran a write twice.

**Cost.** Such a script runs up to its first key once more. We did not measure that. [B3880](3880-a-script-with-a-period-borrows-its-key.md) is left.

**Test.** `script.TestAWriteThatDeclaresNoKeysAndChecksADeadlineGoesToItsKey`. Before the change, its scripts went to slot 0.
