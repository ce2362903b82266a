# B745. `recover` used a log that was older than the backup

**Found by:** a model that tested the operator's tools.

**How it showed.** The survivor had been down since before the backup, and the 1,000 sales that the backup held were lost.

**Cause.** The backup was used only for a group that had no usable log.

**Fix.** Each slot comes from the later of the two, by tenure, then by term, and then by log time. [recovering-by-slot.md](../recovering-by-slot.md) has the options.

The first fix left terms out. But a leader that has been cut off goes on stamping entries, so its log could pass for later than a backup from its successor ([B1040](1040-a-deposed-leaders-log.md)).
A manifest now lists the term in which each group was frozen. Earlier releases ignore that list, and their backups are still compared by time alone.

**Tests:** `TestTheBackupSuppliesWhatALogHasOlderOrInPart` and `TestALaterTermOutranksTheLastStampsOfALeaderThatWasCutOff`.

**Cost.** The group is closed while it is filled.
