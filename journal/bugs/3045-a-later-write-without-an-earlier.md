# B3045: a restored second has a later write without an earlier one

This bug is open. No fix has been tried.

**How it shows.** A model that tested the archive showed it on release 1.2.0. A restored second has a connection's ticket, and lacks its earlier payment.

**Cause.** A client carries no mark from one group to the next, so a cut can fall before its first write and after its second.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
