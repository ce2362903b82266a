# B3092: scripts lack some names that Valkey has

This bug is open. No fix has been tried.

**How it shows.** A model that tested scripts showed it on release 1.2.0. `redis.debug`, `redis.breakpoint`, `gcinfo` and `string.dump` are missing, and `rawget(_G, name)` finds nothing. The manual lists none of these.

**Cause.** They were never written.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
