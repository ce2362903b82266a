# B1366: a deposed leader's late Begin discarded a complete copy

**Who found it.** A model that read the project's records for admitted faults. The manual had it as an exception to the 5 s.

**How it showed.** If the Begin arrived between its successor's Give and Take, clients waited while the slots were copied again.

**Cause.** Copies had random names, so a taker could not tell which of two was the later.

**Fix.** A name now begins with its leader's term, and a taker refuses a Begin of an earlier term than the copy that it has. That had been left undone because a recovered group may have a lower term, and would be refused for ever.
So a mover that still leads after such a refusal insists, with a name that has no rank. Those names are odd, as all of release 1.0's are, so no format changes.

**Tests.** `handoff.TestADeposedLeadersLateBeginDiscardsNoCopy` failed before the fix. `TestALeaderReplacesACopyOfAHigherTermAtItsSecondTry` covers recoveries.

**Cost.** A name has 42 random bits within its term, where it had 63. Copies of one term are not ranked, since their mover waits for each Begin's answer, or for 100 tries, before it begins another.
