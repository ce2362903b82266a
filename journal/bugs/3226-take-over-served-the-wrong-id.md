# B3226: `--take-over` refused the clients of a pair

**Who found it.** A model that tested the standby on real processes. It was never in a release.

**How it showed.** After a switch, a backup of the new primary was restored with `--take-over`. Clients with the URL that `standby start` had printed were refused.

**Cause.** They name the first primary, and the backup had only its own site's id.

**Fix.** Backups, salvaged ones and the archive list the pair's name among the ids that a takeover serves.

**Cost.** None.

**Test.** `TestBackupsOfEitherSiteListThePairsName` in [site_test.go](../../internal/core/placement/site_test.go).
