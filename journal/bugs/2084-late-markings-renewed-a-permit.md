# B2084: late markings let a node serve beyond standby-lag

**Who found it.** The standby's author, by reading. It was never in a release.

**How it showed.** A node that leads no group is not waited for. If it was paused, it could find two markings in its sockets long afterwards, of which the second confirms the first. It would then serve for another `standby-lag`, though the standby had been promoted.

**Cause.** The node dated a mark by when that arrived.

**Fix.** Each answer has a reading of the node's clock, and the steward sends the latest back with the next mark. That is certainly from before the standby had the cut.

**Test.** `TestSitesRenewNoPermitByLateMarkings` in [sites_test.go](../../internal/lab/sim/sites_test.go).

**Cost.** A primary stops 0.25 s sooner, and a node that starts waits that much longer.
