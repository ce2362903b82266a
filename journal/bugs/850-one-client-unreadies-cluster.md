# B850: one client's old token made every node fail its readiness check

**Who found it.** A model that tested the core.

**How it showed.** A client of three healthy nodes repeated one token of two minutes' age, for 8 s. Six seconds after its last request, `/readyz` was still 503 on all nodes, and `tappet status` exited 1. Under Kubernetes that takes every pod out of service.

**Cause.** A group took any run of refused tokens that spanned 2 s as proof that it refuses all, and readiness went by that.

**Fix.** A token lengthens the run only if it is newer than those before it, so repeats count once. And `/readyz` no longer goes by refused tokens: every node would fail it together, while reads, other writes and the forwarders' writes are served.

**What cannot be cured.** If a group gets only new tokens of a wrong time, it cannot tell whether the clients' clocks are wrong or all of its own. So `tappet status` and the alerts still report it.

**Test.** `sim.TestRepeatsOfOneOldTokenRaiseNoAlarm`. `tools.TestALeapOfAllClocksIsShownAndNoRestoreSpreadsIt` now requires that the nodes stay ready, where it required the opposite.

**Cost.** Whoever watches only `/readyz` does not learn of wrong clocks.
