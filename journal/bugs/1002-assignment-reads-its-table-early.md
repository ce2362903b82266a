# B1002: an assignment in a script stored into the wrong table

**How it showed.** A model that tested the fixes of scripts found it. In a script that names `setmetatable`, `coach[used] = seat(name)` stored into the old table when `seat` gave the local `coach` a new one.

**Cause.** The [check of `__mode`](779-weak-mode-hangs-the-cluster.md) turns `t[k]` into `into(t)[k]`, which reads `t` first. So does Lua, unless `t` is a local of the same function: that it reads last.

**Fix.** The rewriter now follows scopes. If the table is such a local, and another function assigns to it, a small function stores the value once it has been checked.
To check after the assignment would have needed no scopes, but the collector could run in between.

**Test.** `script.TestAnAssignmentReadsItsTableWhenLuaDoes`, whose ten replies we compared with Valkey's.

**Cost.** Each such assignment makes a closure.

[B1078](1078-a-copy-made-before-its-key.md) later replaced this form of the check.
