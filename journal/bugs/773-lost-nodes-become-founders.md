# B773. A waiting split founded its groups on nodes that had been given up

**Found by:** a model that tested the operator's tools.

**How it showed.** After `recover`, three of each new group's five voters were lost nodes.

**Cause.** The controller took offers from every report, including those of dead nodes.

**Fix.** It takes them only from nodes that are up and not lost.

**Test:** `TestOnlyANodeThatIsUpAndNotLostFoundsAGroup`.

**Cost.** Nothing.
