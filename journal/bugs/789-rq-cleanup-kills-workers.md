# B789: RQ's own cleaning passed the limit on work, and ended its workers

**How it showed.** A model that tested stock libraries found it. Once a queue finished about 25 jobs a second, the worker whose turn it was to tidy up got `ERR` and exited. The registry of finished jobs then grew without end.

**Cause.** RQ removes the old jobs with one `ZREMRANGEBYSCORE`. If that removed over 10,000 members and left as many, it passed the limit on work and was undone, so the next try had more to do.

**Fix.** Such a request now runs in slices. [B788](788-stalled-jobs-stay-stuck.md) has the design, its cost, and the size of backlog that is still refused.

**Tests.** `group.TestABacklogIsClearedInSlicesAsIfInOnePiece`, and `open.TestRqCleanupKillsWorkers` with RQ itself.
