# B925: a new leader on slow disks let a later pop pass a waiting one

Seed 166 of the simulator's blocking pops showed this, once the fix of [B124](124-hand-overs-and-holds.md) had shifted its draws. A pop with a timeout of 1 ms was still unanswered after 3.6 s.

## The cause

On slow disks, a new leader runs requests before its first entry is committed. A pop could block then, but only a leader that had committed woke anybody.
So the pop's timeout passed unnoticed, and a later `LPOP` could take the item that it had waited for.

## The fix

`Group.runsRequests` says whether requests may run, for new and woken ones alike. It costs nothing.
`group.TestAPopThatBlocksInAnEarlyReignIsWokenInIt` fails without it. The bug was not shown on real processes.
