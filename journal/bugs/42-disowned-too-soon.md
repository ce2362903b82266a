# B42: a voter was disowned by what was never committed

**How it showed.** Twice a healed group never had a leader again, with no wrong answer.

1. In seed 900184317, a node went back to its first machine and caught up. Another's old log recorded the copy that had run meanwhile, in an entry that was
   never committed. Its report made the node an amnesiac, and the third was a suspect.
2. A leader could not commit, as one follower's disk took no writes. It recorded the other's damaged disk all the same, so that disk did not count once it was mended.

**Cause.** A replica believed any log's record of it. And a leader took a confirmed round as proof that it could do without an amnesiac, though a round needs no disk.

**Fix.** A report says in which term its log ends, and a replica ignores the record if its own log ends in a later one: were the record committed, it would hold it too
(`OnlyLaterLogsOutdate` in the model). A leader ignores an amnesiac until an entry has been committed that was made since it first heard of it, and makes one if the group is idle.

If a leader loses its quorum just between that commit and the next, it may still disown a damaged disk, which then needs `vouch --force` once it is mended. No
rule closes that gap: the record must be in some log before it can be committed.

**Tests.** `sim.TestAnEntryThatWasNeverCommittedDisownsNobody`, which scripts the seed; `sim.TestALeaderThatCannotCommitDisownsNoDamagedDisk`.

**Cost.** An amnesiac waits for a commit in place of a round, which is one sync more. A report has one more field in use, within peer protocol 8.

**Review.** An independent review found no other case. The one that is left loses no data, and `sim.TestALeaderThatLosesItsQuorumBeforeTheRecordDisownsNoDisk` shows it, marked as expected to fail. To ignore a record
until it is known to be committed would not do: whoever holds it may never hear of the commit (R5).
