# B3025: a resend at a cluster address runs twice

This bug is open. No fix has been tried.

**How it shows.** A model that tested a record against the promises showed it on release 1.2.0. A write that is resent at a cluster address after a timeout runs twice.

**Cause.** A cluster address has no guard against copies that have no token.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
