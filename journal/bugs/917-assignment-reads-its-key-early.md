# B917: an assignment in a script stores under the wrong key

**Class.** This is a wrong answer, and it takes no fault. The fix of B779 caused it.

**Who found it.** A model that tested the fixes of scripts and of the proxy.

**How it showed.** A script that names `setmetatable` ran `seats[n] = take()` three times, where `take` raises the local `n`. It returned two seats. Valkey and release 1.0 return three.

**The promise.** Scripts that were written for Redis run unchanged.

**Cause.** `checkField` in `internal/script/rewrite/helpers.go` turns `t[k] = v` into `into(t,k)[key()] = v`. That reads `t` and `k` before `v` is computed. Lua reads them afterwards if they are locals.

**A possible fix.** Leave the target as it is, and check the value. If the key is a plain name, `t[k] = check(v, k)` reads it late enough.

## Fix

The rewriter now turns `t[k]` into `into(t)[k]`, so Lua reads the key when it always did. `commands.TestAnAssignmentReadsALocalKeyAfterItsValue` shows it.
Each such assignment in a script that names `setmetatable` now makes one small table. The table was still read early, which became [B1002](1002-assignment-reads-its-table-early.md).

[B1078](1078-a-copy-made-before-its-key.md) later replaced this form of the check.

**Cost.** The small table for each assignment is gone since B1078, whose page has what the present form costs.
