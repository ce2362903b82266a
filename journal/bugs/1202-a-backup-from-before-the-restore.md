# B1202. An empty backup from before the restore beat the backup that was restored

**Found by:** a model that tested the change which let `recover` take several backups ([B1050](1050-a-newer-log-hides-a-copy.md)). That change caused it.

**How it showed.** A new cluster was backed up while it was empty, and then restored. After a loss, `recover` got both backups. It succeeded, and all 300 sales were gone.

**Cause.** Logs were placed before or after the restore, but any backup of the cluster itself passed for a later one.

**Fix.** `rescue/restore.go` judges the files of backups as it does logs (F7 of [spec/recover.md](../../spec/recover.md)), and a file from before the restore gives way to the other cluster's backup.
It goes by the backups alone, because a recovery replaces the logs, and a run that continues it must choose alike. If only the logs show that a backup with keys is from before, the command asks the operator to leave it out.

**Test:** `TestABackupFromBeforeTheRestoreDoesNotOutrankTheRestoredOne`.

**Cost.** That refusal.
