# B25: the calls of connections that were reset piled up without limit

Found by an independent review of `8d8a9ea`.

**How it showed.** One client sent a write of 1 MiB to a stalled group, reset the connection, and did so again, until it had 300 MiB in flight. With `SCAN`, others' scans hung for over 10 s.

**Cause.** A connection left every account but the window when it closed, though the store still had its calls. Each new one may have one call whatever others hold,
and whether a call must take turns goes by the number of connections.

**Fix.** A closed connection counts, with its calls, until they are answered, as one that ends politely always did. Two neighbours had the same effect, and went too: a `SCAN` weighed 64 KiB
however large its arguments were, and while groups stalled each could try one large call, whatever the pool of calls held.

**Tests.** `front.TestCallsOfResetConnectionsStillCount`; on real processes, `TestAbandonedScansKeepToTheMemoryBound` and `TestAWriteSucceedsOnceEachKindOfLoadHasGone`.

**Cost.** A client at its limit of connections that resets them can open new ones only once their calls are answered, which takes up to 2 s.
While 64 MiB of calls are stalled, a large write to a sound group waits with them.

**Review.** An independent review read the accounts of a closed connection, for its calls, tasks and bars, and found nothing that is left counted or is counted twice.
