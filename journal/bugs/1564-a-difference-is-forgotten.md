# B1564. A difference between replicas is forgotten when all restart

**Open.** It is what remains of [B1322](1322-a-state-that-differs-comes-back.md), [B1562](1562-recover-took-a-restarted-replica-that-differs.md) and [B1563](1563-salvage-took-a-replica-that-differs.md). The model that fixed the last two found it.

**How it shows.** A replica's state goes wrong in memory, a checkpoint saves it, and its node is not emptied as the alert asks. Every survivor then restarts.
Until the next round of digests, that replica can be elected, or be the source of a recovery. Salvage can take it unless its state and two others can be compared at one position.

**Cause.** Verdicts are kept only in memory.

**What was tried.** Asking the other survivors, and comparing the states in salvage, fixed the other cases. Neither can fix this one: of two states that differ, nothing says which is right.
A stored verdict would, but needs a new record in the log, and a rule for a replica that its restart heals ([B1620](1620-a-healed-replica-gets-no-vote.md)). That was not tried.

**Test:** `sim.TestADifferenceIsKnownAfterEverySurvivorHasRestarted` is marked.
