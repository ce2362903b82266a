# B95: growing from one node, the loss of one newcomer could end a group

**How it showed.** Found by an independent tester of the operator's tools. One node was joined by four at once, and one of those lost its disk during the moves. A group then had no leader for good,
though the founder held all its data. An aimed kill did it 3 times in 3, and a random one once in 19.

**Cause.** A leader promoted the first learner that caught up, so a group went from one voter to two, and then to three. Two voters stop with either.

**Fix.** A sole voter that is to have two or more others waits for two learners, and adds both in one change. That needs the founder and either newcomer. The model has this as its sizes *one to three*.

**Test.** `membership.TestNext`, in its cases "never two on the way" and "but straight on to three".

**Cost.** If only one of several newcomers is up, a group stays with its founder until another is back, or the dead are removed.
A cluster that is grown one node at a time is a cluster of two on the way, and cannot outlive either: start two or more together.
