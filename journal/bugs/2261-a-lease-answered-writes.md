# B2261: with leases, a minority answered some writes

**How it showed.** In the audit's case P122 with `--leases`, a leader that had been cut off for 58 ms answered the repeat of a write with a token. The answer was right, but a minority may serve only reads under its lease.

**Cause.** A repeat, and a script that has been [tried as a read](../../spec/trials.md), wait for a round of confirmation in the queue of the reads. A read under the lease answered all of that queue, so as not to pass it.

**Fix.** Such a read answers only the reads at the front of the queue. If a write is left, it waits for a round too.

**Test.** `sim.TestALeaseAnswersNoWriteInAMinority`.

**Cost.** With `--leases`, a group's reads wait for a round while it has such writes waiting, as in a rush. That was not measured.
