# B3282. A short cut hid a client's close, and a job queue's write ran twice

**Found by:** the model that fixed [B3029](3029-a-stall-ends-a-worker.md), in the simulator. That fix caused it, and no release has it.

**How it showed.** A write in a numbered database reached its node, which was then cut off from its peers and its clients for 1.5 s. The client timed out after 1 s, closed, and resent at another node. When the cut healed, the first node had not seen the close, and sent the write again.

**Cause.** A job queue's write waited for 2.7 s even at a node that was cut off, on the ground that a client with a shorter timeout closes its connection. A cut can hold that close back.

**Fix.** A node that none of its cell's machines answer treats every end as hidden, and gives the write up after 0.85 s. It begins to ask when the write is 0.35 s old. One silent machine is not enough, since a leader that loses power would then end every worker in the failover.

**Cost.** A job queue at a node that is cut off has its error after about a second, as in release 1.2.0. The node may learn of the cut up to 0.15 s after a timeout of 1 s, so a cut that ends just then is not covered.

**Tests.** `sim.TestAJobQueuesWriteWhoseCloseIsLostToAShortCut`, with a planted bug, and `front.TestANodeAsksForItsReachAsSoonAsAJobQueuesWriteIsSlow`.
