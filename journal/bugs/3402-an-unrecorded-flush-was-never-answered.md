# B3402: a flush that could not be recorded was never answered

A model that tried to break the fix of [B3083](3083-a-flush-had-no-audit-line.md) sent `FLUSHDB` through a proxy while the leader's audit log could not be written. The database was emptied, and no answer came in 30 s. No release had this.

**Cause.** Every attempt got `UNCERTAIN`, and a forwarder repeats that without limit in a numbered database. `tappet config URL`, which only reads, was refused too.

**Fix.** A first attempt gets `ERR` before it runs, if the log is known to be failing. We cannot say that of a repeat, whose first attempt may have run.

**Second fix.** If the flush's own line was the first that could not be written, its forwarder still repeated it until the log was mended. That one `UNCERTAIN` says that the request has run, so no repeat can learn more. A forwarder and the Go client now pass it on at once.
The cost is that a log which takes over 1.8 s to sync gives the admin that error, where a repeat might have got `OK`.

**Test.** `front.TestAFlushThatCannotBeRecordedIsNotAcknowledged`, and a row of `retry.TestWhatEachErrorLeadsTo`.
