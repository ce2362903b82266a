# B3400: the lower default on memory stops an upgraded node's writes

This bug is open. The changelog has a step for it. To keep the old limit until level 13 would only move the errors to `upgrade finish`, which cannot be undone, and to keep it for good would keep B3000. The cure is to bound what a frozen state copies, and then raise the default again.

**How it shows.** A model that tried to break the fix of B3000 filled a node of 1.2.0 to 1,600 MiB of its 1,820, and restarted it with this build. The limit fell to 1,365 MiB, and every sale got `OOM`.

**Cause.** [The default is lower](../the-default-limit-on-memory.md), and applies to a directory that already holds more.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
