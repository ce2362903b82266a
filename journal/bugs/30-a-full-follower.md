# B30: in a cell of nine a node held five times its limit, and retry records kept their memory for minutes

**Partly [open](../../docs/known-issues.md).** Found by an independent review of `8d8a9ea`.

**How it showed.** A writer filled one node's groups in turn, each through a leader that still had room. Separately, 25 s of 100,000 tokens a second took memory for over three minutes.

**Cause.** Only a leader's own memory could refuse a write, and a follower must store what is committed. And once writes stopped, lapsed records were swept at 8 pages an entry, however many there were. So were expired keys.

**Fix.** Each node tells its peers the sizes of the groups that they lack (`engine/memory.go`). From those, its own replicas and the map, it adds up what each neighbour has to hold,
and answers `OOM` in the groups of one that is an eighth over its limit. Asking the follower would not do: one that is down says nothing, and must take it all in later.
Sweeping also goes by the size of the table, a tenth of it in a second. What is swept had expired already, and no answer depends on how far that has got, so a token runs once as before.

**Tests.** `sim.TestALeaderRefusesForAFollowerThatIsFull`, `memory.TestUnevenWritesTakeNoNodeFarPastItsLimit` (a node now ends at 1.1 times its limit), `group.TestRecordsGiveTheirMemoryBackWithinAboutAMinute`.

**Cost.** Uneven data meets `OOM` sooner. Peer protocol 9: ten times a second the limit and up to 40 sizes; a longer list goes less often, and a cell of five has none.
One entry may sweep up to 512 pages more.

**Three cases were left at first.**

- *A lower limit.* Such a node is held to its leaders' limit, so that one node's mistake stops nothing. Now it also tells them when its process is near its bound, and is then held to its own for as long as it is heard.
- *Moves and catching up.* A node that says so, and has more to hold than fits, is sent no snapshot unless the group has stopped for want of it. So a removal waits for room, or for deletes.
- *Leaders that never meet.* In a cell with very few groups, two may have only a node in common that is down. Each leader now keeps an even share of that node's limit for every group of which it hears no member.

On three real nodes with limits of 1 GiB, 1 GiB and 8 MiB, `OOM` came at 293 MiB of data, and the small node peaked at 416 MiB of its 536. Started after 687 MiB had been stored, it peaked at 451.
The tests are `sim.TestALowerLimitStopsWritesOnlyWhileItsNodeCanTakeNoMore`, `TestANodeThatCanTakeNoMoreIsGivenNoGroup`, `TestANodeThatCanTakeNoMoreCatchesUpOnlyIfItIsNeeded` and `TestLeadersThatNeverMeetRefuseForANodeThatIsDown`.
The cost is a byte among the sizes, and that such a node stops its groups' writes, and stays behind, where it used to pass its bound.

**That fix made a bug.** A node that was kept behind after a reboot stayed a suspect, since only a leader can send what clears it. A bare majority that included it then elected nobody.
Now a voter in doubt is sent its snapshot at once, as one is that a stopped group needs. Nothing changes in who counts. The test is `sim.TestARebootedNodeThatIsKeptBehindHelpsToElect`.

**Still open.** A snapshot that a group needs, or that a voter in doubt does, is sent whatever the node's memory, and any other until the node is near its bound. With a limit of 8 MiB, a node that came back to one group of 650 MiB held 675 of its 536.
With equal limits of 768 MiB and one group, after 58% of its values had been deleted, a follower that caught up held 3,123 MiB of its 2,816. `sim.TestNoSnapshotTakesANodePastItsBound` is marked.

**Tried and undone: refusing what does not fit.** Independent AI models broke both attempts, on real processes. Neither lost or changed data.

| Attempt | What it gained | What it broke |
|---|---|---|
| `8855b49`: a snapshot says what it will take, and the receiver reserves that from its real heap, or refuses it | The 650 MiB were refused, with a peak of 24 | With equal limits and data under them, a follower was refused for good, so the loss of the leader stopped the group. Pages keep their memory after deletes, and its old copy held 2.35 times its data |
| `d2e35b9`: the old copy is compacted first, and a snapshot within the limit is then let in anyway | That follower caught up, with a peak of 2,399 of 2,816 | Compacting pages that a backup held added a whole copy: 2,416 MiB of 2,048, where it had been 1,896. And a node refused the small snapshot that would have shrunk it, which stopped a group |

A third rule was to hand, but each had made the next bug, and a group that stops with a majority up is worse than a bound that is passed. Where a node's data cannot fit at all, the two promises conflict:
a voter must hold a group to acknowledge its writes. A true mend needs a replica that can drop its old copy from memory before it takes the new one.

The rest was found by an AI model, while measuring the first attempt. Entries ask for no room, and a leader keeps up to a quarter of a group's size of them. A node with a limit of 8 MiB and 250 MiB of small values, caught up to 330 that way, and held 645 MiB.
`sim.TestNoBacklogOfEntriesTakesANodePastItsBound` is marked. To drop entries at the bound would also drop the deletes that mend it, so that was not done.
And a start reads all the log that the last limit allowed: with 190 MiB of data, a node whose limit had just been lowered from 2 GiB to 8 MiB peaked at 637, and at 449 with 195 MiB if it had been 8 all along.

**Review.** An independent review found a false `OOM` that lasted. A leader did not tell of a group that deletes had made small, so the word of a follower that had missed them stood for as long as
it stayed behind. Leaders now tell of any size (`sim.TestAFollowerThatIsBehindCausesNoOOM`). A member that is down is charged what its groups hold now, so deletes and expiry free it as they do any other.
A second review read that mend, and found nothing.

A third found that two moves which waited for room took up all the places for moves in their cell, for good. So a new node, which is the remedy, was given nothing. Such a move's leader now says whom it waits for,
and the controller treats that node as it does one that is down (`sim.TestMovesThatWaitForRoomHoldUpNoOthers`, which failed on 12 seeds of 12). That is one more field in gossip.
A sound voter that is kept behind was serving 0.6 s after either other voter was killed. The share for unseen groups can refuse a write that would have fitted, but only with a node down, uneven data, and a group of which no member is heard; group 0 is never refused.
A fourth review read the new field, and found nothing: a node that is unknown or down is ignored, and a claim counts only while its leader is up.

An independent AI model found the undoing exact. With a voter in doubt and two of three nodes up, `58d8208` failed 22 of 80 reads, and this build none, at a peak of 779 MiB of 536.

**With [the arena](../arena.md) it is smaller, and still open.** Pages now give their memory back after deletes, a snapshot is received to the disk, and those that replace large states are loaded in turn.
But a replica still holds its old copy while it loads the new one, and a node that is given more than fits must still hold it. Both marked tests fail as before.

**[Checkpoints of changes](../checkpoints.md) do not end it either.** They stop a backup or a peer's snapshot from doubling a full node's pages, and shorten the log that a start holds. Both marked tests still give a node more than its limit, which only eviction could hold.
To drop the old copy first, a replica would have to stop voting, leading and being read while it loads, and the node would have to exit if that load failed. We did not build that.

**A replica now drops its old copy first,** if the node has no room for both. With [the higher default](../spilling.md), a follower of one large slot would otherwise have been killed each time that it caught up.
The snapshot is saved and read back. The replica then frees its keys, and until the load has ended it takes no entries, no votes and no checkpoint, so it cannot lead. If the load fails even so, the node exits, and its next start has the old state.
A checkpoint that is under way would keep all the old pages, so it is ended with an error.

At first such a replica heard nothing at all. Its leader took it for down after 150 ms, forgot the entries that came after the snapshot, and had to send a second. It now answers heartbeats.
Three nodes in containers of 6,144 MiB were 95% full in one slot, and one was down for 40 s under writes. It caught up with one snapshot, and held at most 4,690 MiB of its 5,529.
The tests are `sim.TestAReplicaWithNoRoomForTwoStatesDropsItsOwnFirst` and `loop.TestANodeWithNoRoomForTwoStatesCatchesUp`. The cost is a second reading of the file, and a voter that is missing while it loads, when it could acknowledge nothing anyway.

**What stays open** is a node that is given more than it can hold at all, which the two marked tests show, and a start whose log is too long for its memory ([B3700](3700-a-start-held-too-much-log.md)).
