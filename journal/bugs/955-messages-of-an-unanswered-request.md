# B955: a request that commits but is never answered loses its messages for other slots

**How it showed.** A model that read the fix of B861 found it. A script set a key and published on a channel of another slot. Its reply was dropped and nobody resent it. The subscriber got nothing, and stayed connected.

**Cause.** Only the process that gets the reply relays those messages, or reports their loss. The same holds if it ends while it is still trying to report one.

**State.** It is open, and no fix has been tried. A client that is told of success is affected only in the second case. One fix would be to enter each relay's id in the group's ledger,
and have any leader ask the channel's group about it after a few seconds, which logs a gap if it has not seen that id. That costs a letter and a further entry for each such request.
But the gap would close every pattern's subscriber after the kill of one node, and so bring [B1025](1025-closing-lost-celery-tasks.md) back. The ledger would have to keep the text, and deliver it late.

**Test.** `publishing.TestAnUnansweredRequestsSubscribersCanTell`, which is marked as expected to fail.
