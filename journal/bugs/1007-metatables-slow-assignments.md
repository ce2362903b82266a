# B1007: a script that named `setmetatable` ran out of time as it filled a table

**How it showed.** A model that tested the fixes of scripts found it. Release 1.0 runs 100,000 assignments in a fifth of a script's time, and they had become about nine times slower.

**Cause.** Since [B917](917-assignment-reads-its-key-early.md), the check of `__mode` made a table and ran a metamethod for each `t[k] = v`, so that Lua could read a local `k` last.

**Fix.** When `t` and `k` are read matters only if another function assigns to them. The rewriter now knows that, and otherwise passes both to a helper that returns the table itself unless the key is `__mode`.

**Test.** `script.TestCheckingAnAssignmentAllocatesNothing`.

**Cost.** Such an assignment still makes two calls. If another function assigns to a variable with the name of its table or key, it is as slow as before this fix.

[B1078](1078-a-copy-made-before-its-key.md) later replaced this form of the check.
