# B1230: each flooding connection took two of a forwarder's routes

**How it showed.** `scripts.TestAFloodOfSlowScriptsFailsNoQuickScriptOfItsForwarder` failed in one full run of four. With six copies side by side it failed 16 times of 24, and none of 12 on release 1.0.

**Cause.** The partial fix of [B924](924-script-flood-starves-callers.md) counts a script's pipelines apart from its lone calls. But some calls of a pipeline leave alone, so eight flooding connections could take the routes of both kinds.

**Fix.** One connection's calls of one script share a route, however they leave.

**Test.** `forward.TestAFloodOfScriptsLeavesAnIdleRouteForAnotherClient` has the case. The unchanged test on real processes then passed 36 times of 36, again six at a time.

**Cost.** None.

[Numbered batches](../numbered-batches.md) have since replaced the forwarder's connections for scripts, and the test of those. `scripts.TestAFloodOfNewScriptsFailsNoQuickScriptOfItsForwarder` and its neighbours now send such floods to real processes.
