# B3424: a node that pauses within a pipeline runs its start again

**Found by:** a model that tried to break the fixes for job queues.

**How it showed.** A node paused for 2.2 s after it had answered three pieces of a pipeline. The resend at the same node ran 12 writes of 12 twice, as on 1.2.0.

**Cause.** On waking, the loop sees the connection's end before it reads the last pieces. Nothing is owed then, so the end leaves no marks. The last pieces then showed that the client had given up, and were dropped with no marks either.

**Fix.** A connection that is found in that way to have given up leaves its marks, unless it has some. The script that showed the bug then ran none of 12 twice, in two runs.

By reading, a pause of over 3.5 s lost the pieces in two more ways, since it passed for a pause of the client's. Input that arrived during the pause now keeps them, and a loop frees no idle connection's pieces until it has caught up. No test covers that last change.

**Cost.** Those marks delay an equal lone write by 0.25 s for as long as they last, as the marks of any late end do.

**What is left.** By reading, a copy on a connection that was open before the pause may be taken before the first connection's last pieces are read. It then meets no marks. A plain address does not begin a write that has waited for longer than its patience, but a proxy or a job queue may.

**Test.** `patience.TestPiecesAreMarkedIfTheLastIsTakenAfterItsClientHasGivenUp`.
