# B3009: spare connections fail requests

This bug is open. No fix has been tried.

**How it shows.** A model that tested crowds of connections showed it on release 1.2.0. A quiet go-redis client with `MinIdleConns` and `PoolFIFO` fails nine requests in ten from its tenth second on, because the node closes its spare connections. Valkey fails none.

**Cause.** go-redis opens such a connection without logging in, and a node closes a stranger after 10 s.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
