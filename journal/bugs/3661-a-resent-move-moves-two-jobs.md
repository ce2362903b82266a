# B3661: a resent BLMOVE moves two jobs

This bug is open. No fix has been built.

**How it shows.** A model that tested a record against the promises resent a `BLMOVE` that had found a job, after its node was killed or had stalled. Two jobs were then in the working list, as on Redis, and the worker knew of one.

**Cause.** A command that may block has no mark and no tally.

**Why it is open.** All workers send equal moves, and each that is stopped hangs up in one. To refuse copies would give the others an error on a healthy cluster, which ends some of them.
A forwarder could move the job back. But programs use a working list so that they can recover such a job themselves, and it could then be queued twice.
