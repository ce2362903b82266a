# B844: large values and many keys took over twice `--memory`

**How it showed.** Found by a model that tested the checker, bench and torture. A stream of 64 KiB values took 2.1 GB of its 900 MiB. Two million keys took 561 MiB of 200.

**Cause.** A stream was kept whole for its first 100,000 operations, whatever their size. The check of a file did not count its keys.

**Fix.** That first stage also ends at a sixteenth of the memory. A file's keys are counted as they are read, and the check is inconclusive at once, with that reason, if they do not fit.

**Test.** `check.TestAStreamOfLargeValuesMayBeLongerThanTheMemoryLimit` and `TestKeysCountTowardsTheMemoryLimit`.

**Cost.** A stream's first append must come within that stage. A check that used to overrun its limit now needs a larger one.
