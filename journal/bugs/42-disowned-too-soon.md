# B42: a voter was disowned by what was never committed

Found by an independent review of `8d8a9ea`.

**How it showed.** Twice a healed group never had a leader again, with no wrong answer.

1. In seed 900184317, a node went back to its first machine and caught up. Another's old log recorded the copy that had run meanwhile, in an entry that was
   never committed. Its report made the node an amnesiac, and the third was a suspect.
2. A leader could not commit, as one follower's disk took no writes. It recorded the other's damaged disk all the same, so that disk did not count once it was mended.

**Cause.** A replica believed any log's record of it. And a leader took a confirmed round as proof that it could do without an amnesiac, though a round needs no disk.

**Fix.** A report says in which term its log ends, and a replica ignores the record if its own log ends in a later one: were the record committed, it would hold it too
(`OnlyLaterLogsOutdate` in the model). A leader ignores an amnesiac until an entry has been committed that was made since it first heard of it, and makes one if the group is idle.

That left a leader that loses its quorum just between that commit and the next: the record must be in some log before it can be committed. But a record does two things. It clears the
replica, and it disowns older copies; and a damaged disk that its witness vouches for has no older copy to disown, only itself. So it draws a *level* generation, with the same count. Such a record clears it and
outdates nothing (`Damage` in the model). The mended disk also lacks what it acknowledged while damaged, so a heartbeat now says if those acknowledgements never counted, and the leader sends a snapshot.

**Tests.** `sim.TestAnEntryThatWasNeverCommittedDisownsNobody`, which scripts the seed; `sim.TestALeaderThatCannotCommitDisownsNoDamagedDisk`; `sim.TestALeaderThatLosesItsQuorumBeforeTheRecordDisownsNoDisk`;
`consensus.TestOnlyADiskThatWouldBeSoundIfMendedDrawsALevelGeneration`.

**Cost.** An amnesiac waits for a commit in place of a round, which is one sync more. A report and a heartbeat each have one more field in use. One of a generation's 32 random bits says that it is level.

**What cannot be mended.** A damaged disk that cannot show that it was sound may be a copy, and must disown its original: one that runs on another machine, or has lost the very frame in which it last became sound.
Say C leads A, B and C, and A has stored the record of B's copy. In one run C dies before it hears so. In the other C commits it, and then a write with the copy, and dies. In both, B goes back to its whole disk, and
A and B see the same. They must wait in the second, so they wait in the first, for C or for `vouch --force`.

**Review.** An independent review read level generations against copies, rivals, vouches, lost frames and unsaved checkpoints, and found no way to a wrong answer. Clearing still needs a committed record of a fresh draw, and a
copy on another machine always has a higher count. The heartbeat's flag only withholds an exposure, on which safety cannot rest, as a heartbeat may be lost; its commit index is still not believed. The simulator's test fails without
the level draw, the flag, or the snapshot. No unit test missed the draw at a vouch, or minded a flag that is always set: `consensus.TestADamagedDiskThatIsVouchedForOutdatesTheWholeOne` and `TestAHeartbeatExcusesOnlyAcknowledgementsThatNeverCounted` now do.
