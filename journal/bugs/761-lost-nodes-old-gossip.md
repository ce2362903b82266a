# B761. The old gossip of lost nodes overruled the recovered groups

**Found by:** a model that tested the operator's tools.

**How it showed.** Recovered groups looked stopped for good. In another case the map ended a handoff that had begun again, and its slots were never served.

**Cause.** The claim with the highest term wins, and reports are never dropped.

**Fix.** The claims of lost nodes are ignored, and a recovery skips 65,536 terms.

**Test:** `TestTheClaimsOfALostNodeCountForNothing`.
Both of the first scripts pass unchanged. A control sometimes cannot tell, but they passed all of six later runs, so we made no copy.

**Cost.** Nothing.
