# B1050. A second survivor made `recover` lose what the first one had

**Found by:** a model that tested the operator's tools.

**How it showed.** One survivor had stopped as a split began. Another had joined afterwards, and had some givers without their takers. The recovery lacked over 300 of 2,000 sales, twice.

**Cause.** Only each group's newest log was searched for slots, and it then replaced the older one that still had them.

**Fix.** The older logs are searched too, and the plan is refused while one has a better copy than the backup (F11). The operator salvages that directory and gives the result as the backup, so each slot comes from its newest copy.
To found the group on the older log would lose its later writes.

At first the command took only one backup, so the operator had to choose if several each had the best copy of some slots. `--backup` may now be repeated, and each slot comes from the newest.
That choice depends on the backups alone, so a run that continues another cannot mix two copies of a slot. The older logs are now also searched for a slot that would go back to a still earlier owner.

**Tests:** `TestAnOlderLogsLastCopyCountsUntilABackupHasIt`, `TestAnOlderLogsCopyCountsIfTheSlotWouldGoBackToAStillEarlierOwner` and `TestEachSlotIsFilledFromTheBackupWithItsNewestCopy`.

**Cost.** A plan that lacks some slots reads every log that differs from its group's newest, one at a time.
