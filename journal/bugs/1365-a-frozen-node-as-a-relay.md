# B1365: a handoff tried to reach a new leader by way of the frozen one

**Who found it.** The model that fixed [B823](823-a-handoff-over-a-cut-link.md) saw B831's control leave a slot unserved for 5.5 s, once, on a very busy machine. No release has this bug.
We have no logs of that run, so we cannot show that this was its cause.

**How it showed.** In a test of the route, a step got no answer from a frozen leader, and its group elected another. The next step went to the frozen node, to be passed on. That costs 2.5 s while clients wait.

**Cause.** A route counted silences, and took the way with that number in a list. The list begins with the leader, so it changed when the leader did.

**Fix.** A route remembers which nodes were silent. It takes one that never was, or else the one that was silent longest ago, and prefers the direct way.

**Tests.** `handoff.TestAStepGoesStraightToTheSuccessorOfAFrozenLeader` failed before the fix. `TestARouteTriesEveryWayInTurnAndKeepsOneThatAnswers` covers the rest.

**Cost.** None is known.
