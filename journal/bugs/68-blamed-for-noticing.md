# B68: the simulator blames a node for noticing a real rollback

**Open.** No answer is wrong, and the store does what it should.

**How it showed.** Seed 5200092689, one of 100,000 on `ea132d1`: "n4 distrusts a disk that nobody has touched".

**Cause.** That disk had been touched. A copy of n4 ran on another machine for 39 ms, and acknowledged entry 25; n4 then went back to its first directory.
Pauses kept the group's commit at 24 for three seconds, so the simulator took n4 for recovered. 25 ms later a heartbeat showed n4 what it had forgotten.
`auditComplaint` lets a directory that was gone back to find that out late, but only by hearing of the copy's generation, and not by a heartbeat.

**Left to try.** Excuse a heartbeat too, if the entry that it names is one that the copy acknowledged. That changes a judge, so someone else must check it.

**Test.** `sim.TestANodeMayNoticeLateWhatItsCopyAcknowledged`, marked as expected to fail.
