# B975. An earlier release's `restore` skipped files after a recovery

**Found by:** a model that read rule F7.

**How it showed.** By reading, and in the test. If a restore was interrupted and the cluster recovered, the `tappet restore` of the earlier release would resume, write nothing, and report success.

**Cause.** A recovery counts itself in the high bits of a group's progress. The earlier release takes that number for a count of files, and asks only group 1.

**Fix.** A node refuses to let that release resume in a recovered group. And such a group does not open until some run has given it its share, whichever release asks.

**Test:** `TestAnEarlierReleaseNeitherResumesNorEndsARestoreAfterARecovery`.

**Cost.** Such a restore must be finished with this release.
