# B1810. Release 1.1 would have misread a loose feed in a backup

**Found by:** a model that checked the tests which were deleted with level 10. It was found by reading, and was never in a release.

**How it would have shown.** A feed with `ORDER LOOSE` is stored with bit 41 set in its `MAXBYTES`. A backup of a cluster at level 12 still said format 4, so release 1.1 would have restored it,
and taken that feed's limit for over 2 TiB. The feed would then have grown until memory was full. The same went for a restore by this release into a cluster at level 11 with a leader of release 1.1.

**Cause.** The code that chooses a backup's format by the cluster's level was deleted with its tests, as only level 10 needed it. On the same day, level 12 gained a form that needs it too.

**Fix.** A backup of a cluster at level 12 has format 5, and one at level 11 keeps format 4. A node at level 12 refuses a program that would say 4. The check of [B1321](1321-a-backup-overlaps-an-upgrade.md) is back.
A restore makes each feed strict before it sends it to a cluster at level 11.

**Tests:** `backup.TestNoFormOfALaterLevelReachesAnEarlierRelease` and `TestABackupSaysThatAnUpgradeWasFinishedMeanwhile`, now for levels 11 and 12.

**Cost.** Release 1.1 can neither take nor read a backup at level 12, even one with no loose feed.
