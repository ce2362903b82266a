# B1970: balancing piled groups on the node that was next to be busy

**Class.** This costs only time, and it takes no fault. Release 1.1.0 has it.

**Who found it.** A model that traced why [the backend load](../backend-load.md) failed in runs of a minute, at rates that it held for eight seconds.

**How it showed.** One node answered up to 70% of all requests, while others answered 2%. With no balancing at all, the busiest would have had about a third.

**Cause.** The controller moved leaders once the load had been uneven for 11 s, but did not ask whether it had been uneven in the same way. If other trains kept becoming popular, it never stopped.
It then went by figures that were 5 to 10 s old, and so left one node with a single group that was no longer busy, and gave the rest to the others.

## Fix

The controller counts only the load that a group had both when the wait began and now. If that calls for no move, the wait begins again. `controller.TestALoadThatKeepsShiftingMovesNoLeader` shows it.
A lasting load that arrives during such a wait reaches the map up to 11 s later. [A busy node does not wait for that](../balancing-by-cost.md).
