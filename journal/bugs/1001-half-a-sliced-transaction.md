# B1001: half of a transaction stood after it had run out of time in slices

**How it showed.** A model that tested the fixes of commands found it. A transaction had a `SET`, a quick script, and one that removed data and then ran out of time. The last was undone, but the `SET` stood.

**Cause.** The fix of [B788](788-stalled-jobs-stay-stuck.md) made it. A script is allowed what the earlier ones have left, and the transaction failed if their sum had reached the limit.
A pause sets that sum to nothing, but not the script's allowance. So the script was stopped while the transaction seemed to have time left, and that passed for an ordinary error.

**Fix.** The transaction fails if a script has used up what it was allowed.

**Test.** `group.TestATransactionInSlicesIsUndoneIfAScriptRunsOutOfTime`.

**Cost.** None.
