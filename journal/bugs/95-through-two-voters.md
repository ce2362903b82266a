# B95: growing from one node, the loss of one newcomer could end a group

**How it showed.** Found by an independent AI model that tested the operator's tools. One node was joined by four at once, and one of those lost its disk during the moves. A group then had no leader for good,
though the founder held all its data. An aimed kill did it 3 times in 3, and a random one once in 19.

**Cause.** A leader promoted the first learner that caught up, so a group went from one voter to two, and then to three. Two voters stop with either.
From three founders it went through four, which the loss of two nodes of the five stopped.

**Fix.** An odd number of voters that is to grow by two or more waits for two learners, and adds both in one change. That was already done where zones called for it.
The model has this as its sizes *one to three* and *three to five*. Until the change is over a group needs a majority of its old voters, as it did before it grew.

**Test.** `membership.TestNext`, in its cases "never two on the way", "nor four" and "but straight on to three". The reproducing script for one founder, aimed at the first newcomer that votes, then passed 3 times in 3.

**Cost.** If only one of several newcomers is up, a group stays with its old voters until another is back, or the dead are removed.
A cluster that is grown one node at a time is a cluster of two on the way, and cannot outlive either: start two or more together.

**Review.** An independent AI model found no join or removal that hung, with dead, full, hung or slow newcomers, zones, or restarts of the founder.
From one founder a group still goes through three voters, and then stops if it loses two of them. To go to five in one change would leave it with one voter for as long as any newcomer was missing, which is worse.
