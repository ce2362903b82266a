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
A later look agreed: when the fetching took 6.1 s, 220 jobs had stalled once before the worker died, and when it took 4.0 s none had, and all ran. A Valkey that syncs every write took 1.8 s.

**Cost.** Such a request holds up its group for up to a second, and at most half of the time. It first runs in vain, for up to 100 ms. A runaway script that removes something takes that much longer to fail.

**Second fix.** Slices end after a second, or at 9 MiB, so RQ could still never remove 80,000 notes of 160,000. One effect now removes a range. [range-removal.md](../range-removal.md) has the design and its cost.
The tests are `group.TestABacklogThatWouldTakeOverASecondOneByOneIsCleared`, which was the marked one, and those of `command/ranges_test.go`. The tests of slices now run at format level 10, where their command still needs slices.

**Third fix.** BullMQ's scripts run commands for each job, which no range can stand for, so they cleared 30,000 finished jobs and not 60,000. Such a script is atomic, and every request is promised an answer within 2 s.
So a request that has had its second, and has by then removed 10,000 more things than it has written, gets `UNCERTAIN`. A copy of it begins again, and has up to five seconds of *overtime*.
The group decides nothing between the two, so to its client this is a write that is slow to commit, and a repeat with its token gets the reply. The copy never waits for a lock, since later writes could then pass it.
On three real nodes, 150,000 `ZREM`s in one script went through with no election, and 300,000 did not.

- To let the first run go on would save a second. But it uses the request's own memory and its connection's budget for replies, and both go back to the connection with the answer.
- We first meant to give overtime to whatever goes on removing. But `ZINCRBY` in an endless loop does that, and its client would have got `UNCERTAIN` where it now gets a clear error.
- The cost was that the group served nobody for up to six seconds, which [B3764](3764-one-script-stopped-its-group-for-six-seconds.md) cut to five, and its other requests get `TRYAGAIN`.

The tests are `group.TestAScriptThatTakesOverASecondClearsItsBacklog`, which was the marked one and now waits for the copy, and `TestOvertimeLeavesNoTraceIfItsLeaderGoes`.

**Still open.** The changes must fit in the 9 MiB of one entry, which is 250,000 keys. A backlog of any size needs a transaction that spans entries, and more than a script's 16 MiB of memory.
Neither was tried. `group.TestABacklogThatOutgrowsAnEntryIsCleared` is marked.

**Under a feed (B1662),** a model that tested feeds found that a script of 25,000 removals is always refused, since the writing of its entries never pauses. With no feed it takes 0.7 s. No fix has been tried, and it has no test of its own.
