# B1078: an assignment to a field and to its table stored into the wrong table

**Partly open.** A model that tested the fix of [B1002](1002-assignment-reads-its-table-early.md) found it among random assignments. In a script that names `setmetatable`, `t[g()], t = 1, nil` stored into the old table if `g` gave `t` a new one.

**Cause.** The rewriter supposed that Lua copies `t` before it works out the key. Lua does so when it reaches the later target.

**Fix.** Such a target reads its table after its key. 72 such assignments gave what Valkey does.

**What is left.** The table is still read too early if a target between the two changes it. The same model saw `id(t)[(k)+(j)], id(t)[(k)] = id(1), f()` read `k` before `f` changed it, and we have not looked for the cause of that.

**Tests.** `script.TestAnAssignmentReadsItsTableWhenLuaDoes`. `TestAnAssignmentCopiesItsTableAfterTheTargetsInBetween` is marked.

**Cost.** Each such assignment makes a closure.
