# B763. `recover` reported success, and left groups closed for good

**Found by:** a model that tested the operator's tools.

**How it showed.** The only survivor had died during the cluster's restore. Its slots answered `LOADING` after the recovery.

**Cause.** A log that was still closed counted as a whole copy.

**Fix.** Once the restore has finished, such a log counts for nothing, so its slots come from the backup. If the restore is unfinished, `recover` says to run it again.

**Test:** `TestTheBackupSuppliesWhatALogHasOlderOrInPart`.

**Cost.** That case needs a backup.
