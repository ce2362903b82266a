# B1461. Copies that had waited on like machines no longer salvaged as proven

**Found by:** a model that tested the fix of [B160](160-a-directory-from-the-image.md).

**How it showed.** Whole copies of three stopped nodes were started at the old paths with no witness, and waited. `salvage` then said that acknowledged writes might be missing.

**Cause.** That fix wrote its doubt to the log, where it looked like damage.

**Fix.** The doubt is kept as that of any copy is: such a start begins a new stay in `identity`, and replicas from before it are doubted only in memory.

**Test:** `disk.TestAPossibleCopyIsNotCondemnedInItsLog`.

**Cost.** Release 1.0 ignores that note and may drop it, so copies that are started with that release serve, as they always did there.
The same tester saw a further cost of B160's fix: where files have no times of birth, to delete `lock` and reboot makes a node doubt its own files.
