# B1196: more bad flags exited as an invalid history does, panicked or hung

**How it showed.** A model that reread the fix of B843 found it. `--nodes 2`, a missing `--binary` and a `--start-at` in the past exited 1. Huge `--clients`, `--connections` or `--value-bytes` crashed, and `--rate 1e-300` never ended.

**Cause.** They were tested only once the run had begun, or never.

**Fix.** They are tested first, and exit 2. So do `--within 0`, and `--html` with a run that checks nothing.

**Test.** `tools.TestBadFlagsAreNotTakenForAFaultOfTheStore`.

**Cost.** None.
