# B100: `tappet node remove` never ended if the node that it had asked was cut off

**How it showed.** Suspected by an independent tester of the operator's tools, and shown by its developer. Of five nodes, the one that had begun the removal was cut off from its peers, but not from the operator.
The removal was over in 8 s. The command went on saying that 25 replicas were left, and blamed a healthy node.

**Cause.** It turned to another node only if the first gave no answer.

**Fix** (`await`). It also turns from one that has not known group 0 to commit for 3 s.

**Test.** `admin.TestTheEndIsSeenThoughTheFirstNodeIsCutOff`. On real processes the same cut now ends with `Removed n5`.

**Cost.** None.
