# B68: the simulator blamed a node for noticing a real rollback

Found by fresh seeds of the simulator.

No answer was wrong, and the store did what it should.

**How it showed.** Seed 5200092689, one of 100,000 on `ea132d1`: "n4 distrusts a disk that nobody has touched".

**Cause.** That disk had been touched. A copy of n4 ran on another machine for 39 ms, and acknowledged entry 25; n4 then went back to its first directory.
Pauses kept the group's commit at 24 for three seconds, so the simulator took n4 for recovered. 25 ms later a heartbeat showed n4 what it had forgotten.
`auditComplaint` let a directory that was gone back to find that out late, but only by hearing of the copy's generation, and not by a heartbeat.

**Fix.** The judge notes what each machine has acknowledged. It excuses a heartbeat only if the replica's log lacks an entry that the copy acknowledged, in a term that the replica has not left.
That uses up the same one excuse in each group as before.

**Tests.** `sim.TestANodeMayNoticeLateWhatItsCopyAcknowledged`, which on `f1ed660` fails with the old judge and passes with the new; `sim.TestAHeartbeatIsExcusedOnlyWhileTheLogLacksWhatTheCopyAcknowledged`.

**Cost.** None.

**Review.** An independent review found the judge as strict. A heartbeat is excused only for a node that went back, once in a group, and only while the complaint is true: its log lacks what its node has acknowledged.
It also met another true complaint that was blamed: a failed sync took the node's note of what it had found out, and it found that out again. An excuse is now given back if, and only if, its note was never synced.

A second review found that harmless. Only an excuse that was used is given back, so a node never has more than one in a group. A note that a crash spared, though its sync had not returned, is taken for lost;
that excuses one more complaint of a node that did go back, and no answer (`sim.TestAnExcuseIsGivenBackOnlyIfItsNoteWasNeverSynced`).
