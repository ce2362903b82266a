# B1078: a rewritten script read its locals too early

**How it showed.** A model that tested the fix of [B1002](1002-assignment-reads-its-table-early.md) found it among random assignments. In a script that names `setmetatable`, `t[g()], t = 1, nil` stored into the old table if `g` gave `t` a new one.

**Cause.** Lua reads a function's own local only as it carries out the operation that uses it. The rewriter passed such locals to functions before that, in three places: the check of `__mode`, a power such as `k ^ f()`, and a poll that happened to fall on the `k` of `k + f()`. Release 1.0 had the last.

**What failed.** B917, B1002, B1007 and a first fix of this bug each gave the check another form, and each left a case out.

**Fix.** There is now one form, in `rewrite/assignment.go`, which [our own engine](../lua-engine.md) has since replaced. It spells the assignment out in the steps that Lua's compiler takes, and checks the key just before each store. Powers read a local base last, and polls pass over a local that may be read later.

**Tests.** `rewrite.TestARewrittenScriptReadsItsLocalsWhenLuaDoes` runs 3,000 random programs with and without rewriting. We also sent 5,000 such programs to real processes and to Valkey. Release 1.0 differed on 197, the build before this fix on 1,402, and this one on none.
A first grammar also took the length of tables with holes, which Lua leaves undefined. Lunar often chooses another border than Redis, in all three builds.

**Cost.** A checked assignment makes no call now, but takes up to three locals for each target. So a function that names `setmetatable` and has nearly Lua's 200 locals may no longer compile.
