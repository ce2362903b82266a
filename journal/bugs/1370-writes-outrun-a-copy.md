# B1370: if writes outran a handoff's copy, clients waited for the whole backlog

It is what [B400](400-a-copy-that-barely-gained.md) left. A model that read the project's records for admitted faults listed it.

**How it showed.** With five parts' worth of writes for each part that is sent, the slots were paused for 392 parts. In the simulator, such a flood stopped them for over 5 s.

**Cause.** The mover's only way to slow the writers was to stop them, together with the readers, until the Take. To pause and resume by turns would not do, since the held writes all run at each Resume.

**Fix.** If even large parts do not gain on the writes, or two copies in a row have been outrun, the mover *brakes*. Before each part, it lets the giver's leader admit half as many bytes of writes to those slots.
Later writes and loans are held, as they are for a lent key. Reads and other slots go on. The brake is in no log and on no wire, and it lapses if no part begins for 2.5 s.
A backlog that can be sent in 1.5 s is still sent during a pause, which fails no request.

**Tests.** `handoff.TestClientsDoNotWaitForAWholeCopyIfWritesOutrunIt`, whose parts now take time and whose writer now waits at the brake; `group.TestBrakedWritesAreServedInOrderAndHoldUpNoOtherRequest`;
`sim.TestSlotsServeThoughWritesOutrunTheirCopy` and `sim.TestRandomRunsWithBrakedWrites`.

**Cost.** Such a handoff takes longer. A write that has been held for 1.3 s gets `TRYAGAIN`, so that none runs too late to commit, and so the unluckiest writer can wait longer than it did in a pause.
Three real nodes on four busy cores split one group, while 500 go-redis connections wrote values of 32 KiB to 32 MB of moving keys. No request failed after that client's retries, and no write was lost.

| | Before (2 runs) | Now (4 runs) |
|---|---|---|
| The longest wait of a reader | 1.0 s | 0.2 to 0.3 s |
| The longest wait of any writer, with its retries | 1.4 to 1.6 s | 2.5 to 2.6 s |
| The whole split | 8.5 to 9.1 s | 9.2 to 11.1 s |
