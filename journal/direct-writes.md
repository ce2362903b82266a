# The loop writes the log itself

## The problem

For each frame a writer was woken, wrote, synced, wrote the witness, and woke the loop.
The device took 40 times the users' bytes (their values: 2.9 MB a second at the peak), and each snapshot held up the log.

## Submitting

The loop now submits a direct, durable write at the end of one turn, and reaps it at the start of another. A descriptor in its poll set
ends an idle sleep. `tappet bench --duration 12s`, three runs each in turn on a quiet 32-core machine; the first had 1.3% of steal time, the rest 0.2% or less:

| | Write p50, ms | p99 | CPU an operation, µs |
|---|---|---|---|
| Before | 5.3, 4.1, 4.1 | 20.5, 8.3, 8.0 | 47.0, 38.8, 39.2 |
| Direct writes and `fdatasync`, by a worker | 4.5, 4.4, 4.3 | 8.1, 7.4, 7.4 | 38.5, 37.1, 36.7 |
| **Linux AIO, by the loop** | 4.4, 3.9, 3.9 | 9.5, 6.9, 6.6 | 36.0, 32.3, 32.4 |

The last two rows also have the whole blocks and rarer snapshots described below. The second remains, for a frame that grows a file, begins a segment, is large or was refused, and for every frame where there is no
such queue. Both are the same encoding and the same bookkeeping, and the simulator gives each to half of its machines.

io_uring was not built. A throwaway test had it 18 µs faster for a write of 200, and containers often forbid it.
**AIO has a price that we had not foreseen:** the kernel takes its context apart before it closes a killed process's sockets. In a throwaway test on
a busy machine, a peer saw the close after 53 to 84 ms and not 1. The same wait keeps a dead process's write from landing after its lock is gone.
With `--rate 10000 --seats 100000 --duration 5s --event kill` there, the slowest write went from 193 and 139 ms to 200 and 187.

**No flag keeps a submission from waiting.** We first listed what can block, to send each to the worker. But under `fsfreeze` a thread
sits in `io_submit` despite `RWF_NOWAIT`, and a file's times may have to go to the journal. So we judge by the outcome. A submission is
the last thing in a turn, and if it lasts 10 to 20 ms, another goroutine takes over the loop. Workers then write for 5 s. A frozen node
answers `UNCERTAIN` on time, and goes on when it thaws.

The flag stays, since it exposes a file system that would do the whole write inside the call. It also refuses to write over a cached page,
so a segment is dropped from the cache before its first frame. XFS refused 8 frames of 68, probably for their times, and ext4 none.

The witness is still one `pwrite` to memory. A shared mapping would spare a microsecond a frame, but a kill could tear the note.

## Blocks

Frames began on any 512 bytes, so one bad block of 4 KiB often took two, and so every group. Now each has whole blocks. That wastes 2 KiB a
frame on average and not 256 bytes, yet the device takes less: the page cache had been writing each shared block twice. One frame is in
flight, so on a slow disk they grow, and the padding matters less: at a mean of 14.8 kB it was 15%, against 2%. Under a light load it is most of the log, so it counts towards the next snapshot.

After 10 s at 10,000 requests a second, a throwaway script zeroed one block on each of three nodes. That had stopped 0, 22, 3 and 11 groups of 60,
and now stopped none in four trials.

## Snapshots

`go test ./internal/disk/wal -run '^$' -bench Beside -benchtime 2s` times frames beside up to 100 MB of snapshots a second, on the same quiet machine:

| Snapshots are | A frame's p99.9, µs |
|---|---|
| absent | 449, 314, 339 |
| written through the cache, synced, and deleted | 4,143, 2,356, 2,768 |
| written directly, 64 KiB at a time, and deleted | 1,959, 1,099, 1,185 |
| **written directly over an old one** | 573, 305, 409 |

We had expected direct writes to be enough; allocating and freeing was the other half. So the last snapshot to be discarded is kept for the
next, and released segments are kept up to a sixteenth of the log. A snapshot that gets under 50 MB a second goes on through the cache. On a
saturated disk it would otherwise get one piece for each huge frame, and the log would never be released. That case is reasoned, not measured.

**How often.** To shorten a start, snapshots had been allowed 12 MiB a second ([recovery.md](recovery.md)), which alone is over 20 times the users' bytes on five
nodes. It is now 2 MiB, so at the peak the log is twice the state. These are from `tappet bench --duration 115s`, with a loop device of
its own and a load average of 75 or more, which makes frames larger than on a quiet machine:

| | `/proc/diskstats`, last 20 s | Times the users' | A node's store | A start on six cores; its CPU time |
|---|---|---|---|---|
| Before | 78 MB/s | 27 | 328 MB | 0.8 to 1.1 s; 1.3 to 1.8 s |
| After | 50 MB/s | 17 | 627 MB | 1.5 to 1.9 s; 3.5 to 3.7 s |

**That was undone.** Those starts read from the page cache. On five machines whose disks were capped at 125 MiB a second, a real loss of power had each read 600 MiB,
and service took 4.4, 5.7 and 5.7 s. The 5 s is a promise and the bytes are only a target, so it is 12 MiB again. The same trials then took 2.8, 3.4 and 3.1 s.

That holds at the peak's rate of writing. By the rule, a start reads the state and a log of R/12 times the state, from a half to twice, where R is the log's MiB a second.
So that disk misses the 5 s from about 13 MiB a second, and the peak writes about 5. And only writes bring on snapshots, or delete released files.
After `redis-benchmark -t set -r 280000 -d 1000 -n 1500000 -P 32 -c 16` on one node, which took 16 s and left 277 MiB of data, its store had 840 MiB, and the same two idle minutes later.

`/proc/PID/io` will not do: it counts a whole folio of the cache for each frame, and gave 199 MB/s for the first row.

## What is left

- On the quiet machine we measured only the first seconds, when the log grows and so is written twice: 115 MB/s became 100. From that we expect about 60 later, or 20 times.
  Each further thousand frames a second on five nodes adds 15 MB/s, padding and snapshots together, so faster turns will cost bytes.
- With `--value-bytes 2048 --seats 200000` the p99 was 15 to 18 ms, as before. Five nodes then send one disk 810 MB a second, into logs that are still growing.
