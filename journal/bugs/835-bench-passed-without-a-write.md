# B835: bench passed a run in which nothing was written

**How it showed.** Found by a model that tested the checker, bench and torture. A user who might not run scripts got `NOPERM` for every refund, and bench said "valid".

**Cause.** Bench complained only if no request at all was answered.

**Fix.** The report counts each kind of request. `Report.Problems` names a kind that was never answered, a run whose writes changed nothing, and journeys or scripts that were asked for and never made. Bench and torture both fail on those.

**Test.** `tools.TestBenchFailsARunInWhichNothingWasWritten`.

**Cost.** A run so short that it holds no journey now fails.
