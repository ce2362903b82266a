# B29: the log outgrew the data, and stayed long

Found by an independent review of `8d8a9ea`.

**How it showed.** 4 MB in 1,200 groups took 1,149 MiB of disk, and twice the bound on memory to start. After a burst, an idle node with the peak's data kept 857 MiB, too much to read in 5 s.

**Causes.** A node took one checkpoint a tick, so a round took 20 ms a group whatever was logged meanwhile. Only new log brought on a checkpoint. Log was released only at a moment when no base
waited for the disk, which on a slow disk might never come. And released files were deleted only as a new one was begun.

**Fix** ([checkpoints.go](../../internal/core/engine/checkpoints.go)).

- A tick takes every checkpoint that is due. Groups that have not changed need no file, and a sixteenth of the groups, up to 128, may be saving at once.
- A log that is longer than half the data, and than `--log-bytes`, is worked off at 12 MiB of snapshots a second, also after a restart. What checkpoints write themselves does not count, so that ends.
- A round is never allowed more log than `--memory-bytes`, as a start may have to hold all of it.
- Each batch that moves a base says what its sync releases.
- Surplus files are deleted before any frame. An idle node writes up to three empty ones for that, since a durable frame must first say that they are gone.
- The disk remembers its snapshots' names. To list the directory for each discard made a round quadratic in the groups.

**Tests.** `memory.TestARestartTakesANodePastItsMemory`; `TestAnIdleLogShrinks`, with a crash at every step, and `TestTheLogIsShortWithManyGroups`, with three planted bugs; `engine.TestTheLogIsReleasedWhileCheckpointsGoOn`,
`engine.TestAnIdleNodeComesToRest`. After the same burst and 45 idle seconds, the store has 471 MiB, of which 280 are data.

**Cost.** A burst is followed by one more round of snapshots. A node whose data is over half its limit writes up to twice as many under heavy load.

**What is left.** Writes are not held back for a snapshot, so the log also has whatever came while the slowest was saved. And a power cut in the midst of a burst finds up to twice the data in the log.

**Review.** An independent review found that an idle node with a long log and no room for a snapshot tried again every second, for ever. Each try filled the disk for a moment, and added a frame to the log.
It now waits a minute, unless there are writes (`engine.TestAnIdleNodeSeldomTriesASnapshotThatHasNoRoom`).

It also killed a single node and started it with its files out of the page cache, once for each row, on four cores of a shared machine. Two seconds of each time are a sole voter's listening.

| Data | Killed | Store | Serves after | Memory to start |
|---|---|---|---|---|
| 2 million keys of 100 bytes, 60 groups | as a burst ended | 404 MiB | 3.2 s | 500 MiB |
| the same | after 40 idle seconds | 425 MiB | 3.1 s | 488 MiB |
| 4 MB in 1,200 groups | as a burst ended | 115 MiB | 2.5 s | 114 MiB |
| 8 MB in 60 groups | as a burst ended | 132 MiB | 2.3 s | 139 MiB |

The disk was not throttled. At 125 MiB a second, the first two would take 3.4 s to read.
