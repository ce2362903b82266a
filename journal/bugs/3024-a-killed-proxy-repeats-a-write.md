# B3024: a write runs twice if its proxy is killed

This bug is open. No fix has been tried.

**How it shows.** A model that tested the proxy showed it on release 1.2.0. Three kills of the proxy made about 40 `INCR`s of go-redis run twice.

**Cause.** A new proxy has no marks, and proxies send no tallies.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
