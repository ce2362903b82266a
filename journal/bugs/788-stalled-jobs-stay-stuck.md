# B788: BullMQ's own scripts passed the limits at every try

**Partly [open](../../docs/known-issues.md).**

**How it showed.** A model that tested the product as a new user found it. After workers had died with 700 jobs in hand, those never ran. Once a queue with 30,000 finished jobs was told to keep fewer, every good job was recorded as failed.

**Cause.** One script gives back all stalled jobs, and one removes all the surplus. Each passed the limit on work or time and was undone, so the next try had as much to do.
The limits keep a leader's loop from falling silent, and a request had to run in one piece. Each `LREM` also paid for a search past every few items that the script had already removed.

**Fix.** A request that runs out after it has removed something runs again in slices of 15 ms, one in each tick ([group/slices.go](../../internal/core/group/slices.go)).
It begins once the overlay is empty, and until it ends the leader decides nothing else, so its effects are those of a run in one piece. They make one ordinary entry, so no format changes.
If the leader is deposed or hands over, the slices are undone. Short runs of removed items are now stepped over.

**What else we weighed.** A higher limit would gain at most three times before it caused elections. To let the group's other slots go on would let the state change under a paused walk.
`iter.Pull` cannot hold the paused request, since the loop locks and unlocks its thread (B620), so package `inturn` does. That takes a goroutine, so the core is handed it from outside.

**Tests.** `group.TestABacklogIsClearedInSlicesAsIfInOnePiece` and the others of its file, and `script.TestAScriptClearsABacklogInSlices`.

**A false alarm.** On a busy machine the script that first showed the bug said that 145 to 205 of 1,000 jobs never ran. It cuts BullMQ's locks to 3 s, and its first worker took over 5 s to fetch the jobs.
The earliest ones stalled meanwhile, and BullMQ fails a job that stalls twice. Valkey gave the same, with 241 jobs, once each fetch was made 5 ms slower. With the default timers, every job ran on Tappet.

**Cost.** Such a request holds up its group for up to a second, and at most half of the time. It first runs in vain, for up to 100 ms. A runaway script that removes something takes that much longer to fail.

**Still open.** The slices end after a second, since every request of the group is promised an answer within two. Beyond that lie the 9 MiB of one entry, and the 16 MiB of a script's memory.
A backlog of any size would need a transaction that spans entries, which a new leader could finish or undo. `group.TestABacklogThatTakesOverASecondIsCleared` removes 100,000 of 200,000 members, and is marked.
