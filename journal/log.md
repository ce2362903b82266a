# One log for all of a node's groups

## The problem

A node has replicas of 60 groups. At the peak each writes about 750 times a second. A log for each would mean 45,000
syncs a second on every node, and one sync takes 0.15 to 0.8 ms.

## What we chose

One write-ahead log a node (`internal/disk/wal`), and one sync for whatever has gathered while the last was running. We
looked for a library first. Those that exist hold one group, lack checksums, or bring a whole database with them.

**A torn tail or damage?** A frame is written only after the one before it is synced, and starts on a block boundary.
So only the last frame can be torn, and a bad frame with a good one anywhere after it is damage. That leaves one case:
the last frame was synced and then rotted. The log cannot tell, and does not have to: either the witness names that
frame, or the machine has rebooted and the node is a suspect anyway ([rejoining.md](rejoining.md)).

**Letting go of old log.** When a group's snapshot is saved, a *base* record restates all else that the replica keeps:
term, vote, members, and the few entries since. From then on the group needs no earlier record, and a segment can go when
it is older than every group's base. The log alone says what counts, so there is no order of file operations to get
wrong: a snapshot file that no base names is garbage. (The entries since were not always few, so the replica is now [restated as the snapshot begins](bugs/28-restating.md).)

**When to take snapshots.** Taking one when a group's log is long would take all 60 at once, since they fill together.
Instead one is taken for every sixtieth of the log's allowance, always of the group with the oldest base. The allowance
began as the size of the state. We doubled it after values of 2 KiB filled the disk's bandwidth, half with snapshots.
That made starts slow, so it is now smaller whenever the disk has bandwidth to spare ([recovery.md](recovery.md)), and [a long log is worked off](bugs/29-long-log.md).

**The leader does not wait for its own disk.** The Raft library applies only what is stored locally, so a leader with a
slow disk is a slow leader. We tell it at once that entries are stored, and hold back only the acknowledgement. A write
then waits for the fastest three disks of five.

## Numbers

`go test ./internal/disk/wal -run '^$' -bench Sync`, one writer, 7.5 KiB frames, ext4 on a virtual disk, two runs each:

| The file is | One write and sync |
|---|---|
| growing | 214, 216 µs |
| allocated with `fallocate` | 233, 182 µs |
| already written | 141, 141 µs |

We had expected `fallocate` to do the trick. It does not: the first write to an allocated block still changes the file's
metadata. So segments are reused, and a new one is grown with zeros a little ahead of the frames. Under the peak, syncs
took about 0.7 ms while the log was growing and 0.45 ms once it reused segments. Frames are salted with their segment's
number, so what is left in a reused file cannot pass for new.

In a throwaway test with five writers, `O_DIRECT` was no faster (257 µs against 253) and took half the CPU (35 µs a sync
against 65). That is about 1 µs an operation, which we left, to keep one plain file interface that the simulator can fake.
That underrated the waking of threads: see [direct-writes.md](direct-writes.md).
