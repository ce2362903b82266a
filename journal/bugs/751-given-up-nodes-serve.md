# B751. Nodes that `recover` had given up never exited

**Found by:** a model that tested the operator's tools.

**How it showed.** Each side of a split network had admitted a node. The lost nodes came back, and sold a seat that the recovered cluster had sold.

**Cause.** Both new nodes had the number 6, so each side took the other for another branch. That was checked before the loss, and voided any answer.

**Fix.** The loss is checked first, and is obeyed whatever the tips say. A hello also sums up the caller's map, so that nodes which had joined only the lost side end too.

**Test:** `TestARecoveredClusterEndsTheNodesThatItLeftBehind`.

**Cost.** A hello has one more field, which earlier releases ignore.
