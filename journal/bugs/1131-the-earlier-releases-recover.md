# B1131. Upgraded nodes let the `recover` of release 1.0 erase the last copy of keys

**Found by:** a model that tested upgrades.

**How it showed.** A survivor had missed some merges. The earlier command advised salvaging it, but had just erased 157 of the 995 sales that it held.

**Cause.** That command relied on the node to refuse an order that would drop a last copy. The check had since moved into the plan. A new command refused old nodes, but new nodes did not refuse an old command.

**Fix.** Each request says that it goes by slots, and a node refuses any that does not. That includes the survey, so the earlier command stops before it changes anything, and cannot go on with a refill either.

**Test:** `TestANodeRefusesTheFirstReleasesCommand`.

**Cost.** The operator needs this release to recover upgraded nodes.
