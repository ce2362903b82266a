# B7: a node deleted what a stopped group needed

Found by an independent review of `8d8a9ea`.

**How it showed.** A group was moving off a node that started without a file, and had stopped for want of that node's vote. The node
deleted the rest of the replica, or all that it had set aside, so to put the file back no longer helped.

**Cause.** The empty replica that stood in for the lost one asked whether the group needed *its* id, which was new. It retired, and its drop
record ended the real one. And `tidy` looked for moves only in the map that the process had started with.

**Fix.** A replica retires only once the group needs no id on its node. While a stand-in stays, the log is kept too, even if the node's map
has yet to hear of the move. `tidy` goes by the engine's present map, and waits until no group is moving, which needs no rule about whose move it is.
A directory that is set aside is named for its cluster, so a later cluster on the same machine never deletes it.

**Tests.** `consensus.TestAReplicaIsGivenUpOnlyOnTheNewestWord`, `disk.TestWhatAnEarlierClusterSetAsideIsKept`; the original cases,
`sim.TestAStandInKeepsTheReplicaThatIsOutOfSight`, with a planted bug, and `loop.TestTidyKeepsTheFilesOfAGroupThatWaitsForThem`.

**Cost.** Disk is freed later: a move that is stuck anywhere keeps what was set aside. What an earlier version set aside must be deleted by hand.

**Review.** An independent review still had a stand-in drop the real replica: the group had left and come back, the node's `member` was from before that, and the only peer that
answered was from in between. No report can be shown to be the newest, so a stand-in that has stored nothing now writes no drop record, and the log is kept while the map gives the node the group
(`sim.TestAStandInThatIsMisledDropsNothing`, with a planted bug).

A second review had an interrupted replica do the same to a later life of its group, in the missing end of the log (`sim.TestAnInterruptedReplicaThatIsMisledDropsNothing`). Now no replica that lives only in
memory writes a drop record. The cost: if a group has left a node that comes back on an old disk, its snapshot stays there until the group returns. The log was also kept while any peer had a newer
map, until the mend below replaced that rule.

**The root.** One case was left: a file is missing, `member` has gone back to before that group came, and the node serves other groups among nodes whose maps are all as old. It released the log.
Each of these trusted a map to say what a disk holds, with nothing to show that the map was as new as the disk.

A first mend recorded the newest version in `identity`. But that file can go back too, and its two syncs after each new map took a failover on slow disks to 6.1 s. It is deleted.
No file can show that a map is new, so the log and what was set aside now have one rule: *after a start that missed something, nothing is deleted by a map that is older than one read from group 0 since.*
That also replaces the rule about a peer's newer map.

*Tests.* `sim.TestAnOldMapAmongOldMapsKeepsTheLog`, with a planted bug; `sim.TestAnOldIdentityAmongOldMapsKeepsTheLog` and `sim.TestSlowDisksServeWithin5sThoughTheMapChanges`, which both failed with the first mend;
`engine.TestTheLogIsKeptUntilTheMapIsAsNewAsGroup0s`, `loop.TestTidyGoesByNoMapThatMayBeOld`.

*Cost.* After such a start, the log that it found and what was set aside stay for as long as group 0 does not serve, or until `vouch --force`. A request for a change has one more field, `read`.
The format is unchanged: the field `map` of an `identity` is ignored (`disk.TestAnIdentityWithAnotherFieldIsRead`).

**Review.** An independent review read the real read of group 0, and the tests that were deleted with the first mend, and found no hole. Nothing had shown that a real node ever lets go of a log that it has kept;
`disks.TestALogThatWasKeptIsReleased` now does.
