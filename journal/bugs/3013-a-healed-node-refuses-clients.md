# B3013: a node refuses clients after a cut has healed

This bug is open. No fix has been tried.

**How it shows.** A model that tested crowds of connections showed it on release 1.2.0. After a cut heals, a node takes its groups back while it still counts the connections that clients closed during the cut. Half of its clients got "max number of clients reached" for 25 s after a cut of 28 s, and for 60 s or more after one of 55 s.

**Cause.** The node has not heard of the closes, and takes its groups back before it has found those connections dead.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
