# B1161. `recover` closed a cluster for a restore that had long been over

**Found by:** a model that tested the fix of [B976](976-a-restore-that-cannot-end.md). Its script was lost, so the case was worked out again from the code, and may not be the very same.

**How it showed.** The only survivor had died during the cluster's restore. `recover` with no backup founded every group closed, and asked for that restore to be run again. The operator had only a later backup by then.
`restore` refused it as a different one, and `recover` found nothing to recover.

**Cause.** As in [B1160](1160-an-old-log-reopens-the-restore.md), a lost group's log was believed about the present.

**Fix.** Such a log has no whole copy, so its group waits for any backup. Two more ways to stay closed for good went with it:

- A closed log whose group had no slots left was founded closed, and no refill opened it. It is now opened as it is founded.
- `restore` stopped once group 1 was open, even if a recovery had left another group closed. It now finishes such groups.

**Tests:** `TestALogIsPlacedBeforeDuringOrAfterTheRestore`, `TestAGroupWithNoSlotsIsNotFoundedClosedForARestoreThatIsOver` and `TestARestoreFinishesAGroupThatARecoveryHasLeftClosed`.

**Cost.** If every group loses its majority during a restore, `recover` needs `--backup`, and then fills the groups itself. A group whose only log is from before a finished restore needs a backup too, where it used to go on empty.
