# B3421: the patience for job queues let a resend run twice

**How it showed.** A model that tried to break the fixes for job queues paused two nodes of three for 2 s. A client that resent after 1.2 s on a new connection, and left the first open, ran 8 writes of 8 twice. Release 1.2.0 had given it an error first.

**Cause.** Since the fix of [B3029](3029-a-stall-ends-a-worker.md), no error comes at 0.8 s in a numbered database. Nothing was marked before 2.7 s, and the address vouched that the first client still waited.

**Fix.** Such a write now leaves its marks after 0.85 s, in place of that error. It goes on waiting, and its address still vouches for it.
A copy at a paused node lies unread beside the warning about it, so a node that wakes up holds job queues' writes for 0.5 s. With both, the script's 8 copies get `UNCERTAIN`, and none runs.

We first thought that early marks would end workers in each short stall. But a mark fits only an equal write with equal input behind it, and a job queue's writes carry ids.
That was not true of warnings, which compared only 256 bytes. That was [B3560](3560-a-warning-took-another-job-for-a-copy.md), and had to be fixed first.

**The design that we rejected,** by reasoning, uses tallies. The address would stop vouching after 0.85 s, and would not send such a write again once a leader had put it off.
But a busy write's record never forgets that two addresses have had it. So a worker of RQ that had once moved to another node would be refused its repeated `EXPIRE` in every later stall, which is B3029 again.

**Cost.** In a numbered database at a node, each write that stalls for 0.85 s can cost an equal write at each node one needless `UNCERTAIN` within 12 s. That took a stall of 2.7 s before, so an ordinary failover now has this price.
It falls on a shared counter, or on a loop that repeats one write. A freeze of 0.85 to 2.7 s lasts 0.5 s longer for job queues' writes.

**What is left.** If it is the first connection's own node that is frozen, or cut off from some nodes, for under 2.7 s, no warning comes in time, and both writes can run. Only the rejected design, or an error after each short freeze, would stop that. Both end workers.
Both can also run if over 2 MiB follow the write, because of [B3594](3594-a-long-job-was-taken-for-a-copy.md).

**Test.** `forward.TestAJobQueuesWriteThatIsResentInAShortStallRunsOnce` fails without either part of the fix.
