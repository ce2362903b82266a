# Helpers that keep their threads

## The problem

2.5M requests a second was within 10 ms only on the quietest machines ([stalls.md](stalls.md)). At that rate the busiest node's two loops were 78 and 94% busy, so each stall left a backlog that was slow to clear.
Neither profile had a peak. But Go's scheduler took 18% of a core, since every turn started two goroutines, each of which grew its stack anew. And a group ran on whichever thread took it first,
so its requests, its overlay and its hot keys followed it from core to core.

## The method

The builds took turns on one machine of 32 cores, three times each, at 2.8M a second for 8 s. All had the timeline of `c8526c3a`, which also sums up each phase of a turn at the busiest node.
That sum varies far less than the p99. Steal time was at most 0.3%. Each row adds to the one above.

| | The engine's loop in or waiting for tasks, % | Write p99, ms | CPU an operation, µs | Kept |
|---|---|---|---|---|
| `dfa1631c` | 65, 62, 61 | 30.2, 11.3, 10.8 | 4.6, 4.4, 4.2 | |
| Requests across slots, which this load does not use | 66, 64, 61 | 26.5, 10.8, 11.0 | 4.7, 4.6, 4.5 | |
| **Helpers that last,** sleep in the kernel and prefer their own groups; a lock that spins | **50, 44, 47** | 14.7, 9.7, 10.2 | 4.6, 4.4, 4.5 | yes |
| Prefetching the tables of slots and streams, and all of a call's room (`ef2e194b`, `1bf76633`) | 48, 49, 52 | 11.5, 10.6, 15.0 | 4.5, 4.4, 4.7 | no |
| Eight of Go's processors, and not six | 50, 50, 48 | 18.3, 11.3, 15.0 | 4.6, 4.6, 4.5 | no |
| Three helpers, and not two | 46, 46, 44 | 10.9, 16.6, 11.0 | 4.8, 4.8, 4.7 | no |

The parts of the third row were not timed apart.

## A thread too many

Most long turns were now ones in which a task overlapped the thread that applies followers' entries. That thread runs for about 4 ms in each tick, and we infer that the kernel often put it on a helper's core.
The last helper is idle for half of its time, so we had it apply those entries, one job at a time, between shifts. That could deadlock, and was undone ([B370](bugs/370-a-helper-that-two-waited-for.md)). These runs are of 10 s at 2.8M, and each is written with its steal time in %.

| | Tasks of over 1.5 ms | Write p99, ms |
|---|---|---|
| A thread of its own | 106/0.4, 531/11, 109/1.5 | 10.0, 1,360, 71 |
| The last helper | 13/0.1, 55/2.7, 15/0.1 | 9.8, 71, 11.6 |

There are fewer long tasks even in the run with more steal time, but **the p99 shows no gain.** The clients' loop had more long turns in the quiet runs: 50 and 36, against 11. We did not find out why.
We did not lower that thread's priority instead. On a busy machine it would starve, and each collection must wait for it.

## Other things

- **Profile-guided optimisation** gave a p99 of 11.3, 9.3 and 10.9 ms at 2.5M, against 14.2, 11.5 and 10.9. Offered 4M, it answered 3.44, 3.98 and 3.94M, against 3.77, 3.53 and 3.90M.
  That is within the noise, and a profile would have to be kept up to date. Not kept.
- The parser has a short path for lengths of one or two digits. It was not timed alone.
- Helpers that never sleep would cost about 2.7 µs an operation more, by our estimate. Not built.

## Wrong guesses

A profile on another processor put a tenth of the clients' loop down to misses in two small tables. Prefetching them left that loop 73 to 76% busy, against 71 to 80%.

## What is left

- **Stolen CPU time still sets the p99.** A request passes through four threads of its leader and one of the generator, and a stall of any of them delays it.
- The clients' loop is one thread, and is now the fuller of the two.
- For its first ten seconds at this rate, a log is still growing. A hundred of its syncs then take over 2.5 ms, at each node.
- Go preempts each loop every 10 to 20 ms, and a loop that is tied to its thread then needs another thread to hand it back. We suspect that in some of the long turns, and did not test it.
