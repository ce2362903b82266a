# B779: one read-only script hung the whole cluster

**How it showed.** It was found by a model that tested commands and scripts. A script gave 30,000 tables one metatable, set its `__mode` to 1 MB, and made garbage. The proxy carried it from one leader to the next.

**Cause.** Lunar's collector reads the whole `__mode` for each table, and nothing can interrupt it. Lunar has no later release.

**Fix.** No metatable can get a `__mode` of over 16 bytes. `setmetatable` and `rawset` check it. In a script that names `setmetatable` or `_G`, the rewriter also sends each assignment whose key could be `__mode` through a check.

Three other ways would not do. A private copy of the metatable would miss later changes, such as the usual `self.__index = self`. A check at each poll comes too late, since a collection can run first. With the collector stopped, garbage would count against a script's memory.

**Test.** `script.TestNoMetatableGetsALongMode` tries twelve ways to set the field.

**Cost.** In a script with metatables, `t[k] = v` takes two more calls, reads `k` before it computes `v`, and does not name `t` in an error.

[B1078](1078-a-copy-made-before-its-key.md) later replaced this form of the check.
