# B843: bad flags exited as an invalid history does, and two panicked

**How it showed.** Found by a model that tested the checker, bench and torture. A misspelt `--driver` exited 1, and `--rate inf` and `torture --groups 20000` panicked.

**Cause.** Some options were tested only once the run had begun, and some never.

**Fix.** They are tested first, or are a `bench.Misuse` if that needs the target. Both exit 2. Rates, groups and `--watching` have bounds, and `--html` needs a check.

**Test.** `tools.TestBadFlagsAreNotTakenForAFaultOfTheStore`.

**Cost.** None.
