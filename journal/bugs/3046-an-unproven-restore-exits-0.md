# B3046: the restore of a backup that lacked groups exited 0

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** `backup --partial` and `restore --verify` both exited 3, and the restore exited 0. A script would have gone on to sell the missing seats.

**Cause.** It had been designed so, on the thought that the restore had done all that it could.

**Fix.** It restores what there is and exits 3, and so does `--match`, which had not even said that the backup was unproven. `--take-over` then admits no old client, and prints the command that would. We did not refuse the backup without a flag, since it may be all that is left.

**Test.** `TestAnEarlierReleasesBackupIsUnprovenAndRestores`. The tests of salvage and of old releases now require the status that verifying gives.

**Cost.** A script that restores unproven backups on purpose must accept status 3.
