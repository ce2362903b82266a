# B1201. `recover --backup` dropped half of acknowledged writes that the backup had whole

**Found by:** a model that tested the change which let `recover` take several backups ([B1050](1050-a-newer-log-hides-a-copy.md)). That change caused it.

**How it showed.** MSETs across groups, into empty slots, were acknowledged just before the nodes died. From the salvaged backup, `restore` gave all 24 keys, and `recover` gave 15.

**Cause.** Each slot's backup was chosen by the keys in the files before their loans were settled. A slot whose only key was on loan seemed to be in no backup, and was skipped.

**Fix.** A single backup supplies every slot, with no choosing. Several are compared once their loans are settled, and their empty slots count too ([B1200](1200-deleted-keys-come-back-from-the-older-backup.md)).

**Test:** `TestASlotIsFilledThoughItsOnlyKeyIsStillOnLoan`.

**Cost.** With several backups, the command reads each once more.
