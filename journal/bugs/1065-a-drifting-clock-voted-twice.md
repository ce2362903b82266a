# B1065: a drifting clock voted twice

A model that tested the fix of [B892](892-a-clock-that-was-never-heard.md) found this. One node of three was down, and the leader's clock gained 10% for 45 s. A hold by `PXAT` then ended at once, and two buyers got one seat.

## The cause

A node carries a silent peer's clock forward by its own monotonic clock. If that drifts, the silent peer seems to agree with it, and the two outvote the right clock.

## The fix

A node adds up how far its live peers' clocks drift from its own, leaving out steps. Once that has grown by a second since some peer was heard, it forgets that peer's clock.
If the live clocks then disagree, the time is disputed, as in B892.

To forget every silent clock after a fixed time would be simpler. But a node could then no longer outvote a clock that was set wrong, which is the commoner fault.

`engine.TestASilentPeersClockOutlastsAnothersStepButNotItsDrift` fails without the fix, and the tester's script passes with it.

## The cost

A node cannot tell whose clock drifts, so one with a right clock disputes the time too.
