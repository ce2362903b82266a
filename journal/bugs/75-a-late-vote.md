# B75: a replica that had just voted stood at once

Found by a scenario of the simulator.

It cost time, and no answer was wrong.

**How it showed.** In `TestAFaultThatLastsCostsTwoSeconds`, a group that was handed to a node with a thin uplink changed leader three times in a second.

**Cause.** A replica put off its own campaign only if its vote came with a new term. Here it had heard of the term just before the candidate's request came. So it voted, stood a moment later, and deposed the winner.

**Fix.** A vote in a term that it knew of puts the campaign off too.

**Test.** `consensus.TestAVoteInAKnownTermPutsOffACampaign`. **Cost.** None.

**Review.** An independent review found no fault: the change moves only a timer, at most once a term. `consensus.TestARefusedVotePutsOffACampaign` now covers a vote that is refused.
