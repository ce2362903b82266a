# B100: `tappet node remove` never ended if the node that it had asked was cut off

**How it showed.** Suspected by an independent AI model that tested the operator's tools, and shown by the model that fixed it. Of five nodes, the one that had begun the removal was cut off from its peers, but not from the operator.
The removal was over in 8 s. The command went on saying that 25 replicas were left, and blamed a healthy node.

**Cause.** It turned to another node only if the first gave no answer.

**Fix** (`await`). It also turns from one that has not known group 0 to commit for 3 s, and comes back to it if the next gives no answer.

**Test.** `admin.TestTheEndIsSeenThoughTheFirstNodeIsCutOff`. On real processes the same cut now ends with `Removed n5`.

**Review.** An independent AI model that tested the fix found that it made a small bug. An operator who could reach only one of seven nodes, as through a tunnel, saw the command end 45 s late after a 7 s outage of group 0:
it left the node that answered, and waited 10 s for each of the others. A second model added the coming back, and the same case ends 5 s late. Cutting off the node that was asked still ends with the removal,
also if it leads group 0 or is the one that leaves. `admin.TestANodeThatAnswersIsAskedAgainAfterEachThatDoesNot` fails without it.

**Cost.** After such an outage, the command may end up to 10 s late if the other nodes are out of its reach, however many they are.

A second model found that this mend sat out another 3 s at the cut-off node after each one that it could not reach, and ended 29 s late with eight. That node now gets one question
(`admin.TestANodeThatIsOutOfTouchIsWaitedForOnlyOnce`), which took it to 5.6 s.
