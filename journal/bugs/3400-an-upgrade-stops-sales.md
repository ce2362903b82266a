# B3400: the lower default on memory stops an upgraded node's writes

**How it showed.** A model that tried to break the fix of B3000 filled a node of 1.2.0 to 1,600 MiB of its 1,820, and restarted it with this build. The limit fell to 1,365 MiB, and every sale got `OOM`.

**Cause.** [The default had been lowered](../the-default-limit-on-memory.md), and applied to a directory that already held more.
To keep the old limit until level 13 would only have moved the errors to `upgrade finish`, which cannot be undone, and to keep it for good would have kept B3000.

**Fix.** Frozen states [have a budget](../spilling.md), so the default is that of 1.2.0 again.

**Test.** `node.TestTheDefaultLimitFitsTheMachineAndIsNoLowerThanItWas`, which replaces the test that required room for a copy of all the data. The script in [reported_test.go](../../internal/lab/e2e/open/reported_test.go) passes.
