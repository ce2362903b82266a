# B2085: a replica that lagged could say that no write was lost

**Who found it.** The standby's author, by reading. It was never in a release.

**How it showed.** `rejoin` takes a group's list from the first replica that calls it complete. One that had missed its site's opening was still a mirror, and a mirror has no writes of its own. The site would then have been erased with its writes unlisted.

**Cause.** A closed replica was taken for one that had applied this fence.

**Fix.** Each group of a fenced site logs the turn, even if it was closed already, and only a replica that has applied that gives its log.

**Test.** `TestSitesListNothingFromAReplicaThatLags` in [sites_test.go](../../internal/lab/sim/sites_test.go).

**Cost.** None.
