# B1370: if writes outrun a handoff's copy, clients wait for the whole backlog

**Open.** It is what [B400](400-a-copy-that-barely-gained.md) left. A model that read the project's records for admitted faults listed it.

**How it shows.** With five parts' worth of writes for each part that is sent, the slots were paused for 392 parts. That can take over 5 s.

**Cause.** The mover's only way to slow the writers is to stop them, together with the readers, until the Take.

**Why it is left.** To pause and resume by turns would not slow them, since the held writes all run at each Resume. The giver must admit writes at a share of the copy's pace. No code was tried.

**Test.** `handoff.TestClientsDoNotWaitForAWholeCopyIfWritesOutrunIt` is marked.
