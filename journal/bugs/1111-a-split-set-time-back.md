# B1111: a split set a key's TIME back

**How it showed.** A model that tested scripts on real processes found it. With clocks 200 ms apart, a split set a key's `TIME` back by up to 181 ms, and a rate limiter left 8 to 40 admitted requests uncounted.

**Cause.** Loans and new leaders carried the time on, but a handoff did not.

**Fix.** That of [B1004](1004-time-repeats-across-groups.md): each slot keeps the time of its last writer, and that moves with it.

**Tests.** Those of B1004 show that a leader goes by the slot's time. None has a split. The model's script, which had failed in two runs of two, passed in two of two.

**Cost.** None beyond that of B1004.
