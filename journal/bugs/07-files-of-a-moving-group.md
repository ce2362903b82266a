# B7: a node deleted what a stopped group needed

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
memory writes a drop record. The cost: if a group has left a node that comes back on an old disk, its snapshot stays there until the group returns. The log is also kept while any peer has a newer
map (`engine.TestTheLogIsKeptWhileAPeerHasANewerMap`).

**The root.** One case was left: a file is missing, `member` has gone back to before that group came, and the node serves other groups among nodes whose maps are all as old. It released the log.
Each of these trusted a map to say what a disk holds, with nothing to show that the map was as new as the disk. Now that is shown first:

- The log. `identity` records the newest version that the node has heard of, from its map, a peer or a group's log, before the next frame is written. After a start that missed something, the log is kept
  until the map is as new as that. The rule about a peer's newer map is part of this one (`sim.TestAnOldMapAmongOldMapsKeepsTheLog`, with a planted bug;
  `engine.TestTheLogIsKeptUntilTheMapIsAsNewAsTheDisk`, `disk.TestTheNewestMapIsKnownWithoutTheLog`).
- What was set aside has usually lost its `identity`, so `tidy` reads the map from group 0, and goes by none that is older (`loop.TestTidyGoesByNoMapThatMayBeOld`).

*Cost.* Format 6 has one more field; a directory of format 5 has no record until its first frame in format 6. Each new map delays one frame on every node by a small file and two syncs, and on a full
disk that frame waits for room. What was set aside stays while group 0 does not serve. A request for a change has one more field, `read`.

*Limit.* If `identity` has gone back together with `member`, and no peer in sight is newer, the node does not know of the newer map, and releases the log that the missing file needs
(`sim.TestAnOldIdentityAmongOldMapsKeepsTheLog`, marked as expected to fail). Nor does it at the first start of a directory in format 5.

**Review.** A third review found no wrong answer or lost data that this mend adds. It tried a crash at each step of rewriting `identity` (`sim.TestCrashAtEveryStepOfRecordingAMap`) and a move off a full
disk (`sim.TestAGroupMovesOffAFullDisk`), and read for races with the worker. A version that no map reaches keeps the log only after a start that missed something, until `vouch --force`.

It did find a cost in time, which the simulator does not count unless it is asked to. If a new map comes during a failover, with syncs of 350 ms, the worst of 24 seeds took 6.1 s where it had taken 3.0; with syncs of 200 ms, 2.4 s for 1.9.
That is counted with [B37](37-slow-disks-and-links.md) (`sim.TestSlowDisksServeWithin5sThoughTheMapChanges`, marked as expected to fail). The mend stays, since lost data is worse.
