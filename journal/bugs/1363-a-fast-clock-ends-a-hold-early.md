# B1363: a leader's clock could still end a hold with PXAT 250 ms early

**Who found it.** A model that read the project's records for admitted faults. [B819](819-one-clock-dates-streams.md) had mended it for clocks that are far ahead.

**How it showed.** On three real processes, with only the leader's clock 200 ms ahead, such holds had 200 ms too little left.

**Cause.** A leader believed its own clock within 250 ms of the middle one, because it took the others' to be known only roughly. They are known to within a round trip.

**Fix.** It believes its own within 20 ms. In the same run, the holds were then right to a millisecond, and all of 300 expiries read back exactly.
With no slack at all that run passed too. We kept some, since a node's own clock runs more evenly than its idea of another's.

**Test.** `group.TestALeadersClockThatIsALittleAheadEndsNoHoldEarly`. `TestAScriptGoesByTheLeadersClockUnlessTheOthersOutvoteIt` had required that a clock 200 ms ahead is believed, and now uses 15 ms.

**Cost.** On far links, the agreed time can be behind by the one-way delay although all clocks are right. A hold can still end early by the 20 ms, and by a round trip, within which no node can tell whose clock is wrong.
