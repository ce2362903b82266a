# B1740: a snapshot hid the messages of a slot that had left meanwhile

The simulator found it in seed 211 of its first 250 runs with subscribers. By reading, release 1.1 has it too.

**How it showed.** A listener took a slot's messages from a follower. The slot had come to that group by a handoff. The follower fell behind, the slot moved on to another group, and the follower then caught up by a snapshot.
A subscriber missed every message in between, stayed connected, and had its `UNSUBSCRIBE` confirmed.

**Cause.** After a snapshot, a hub noted a gap in the slots that had never moved, and in those that the snapshot listed as having arrived. A slot that had arrived earlier and had left since was in neither set. The hub then told of progress past its messages.

**Fix.** It notes a gap in every slot that it believed to be that group's.

**Test.** `pubsub.TestASnapshotLeavesAGapInASlotThatCameAndHasLeftSince`.

**Cost.** Nothing that we know of.
