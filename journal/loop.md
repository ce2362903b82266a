# One loop, from a request's first byte to its reply

## The problem

Up to four loops served clients and another ran the engine, each at its own pace. A write waited for a client loop, the engine's loop, a
follower's, the engine's again and the client loop again. Sleeping and waking took 22% of the CPU.

## What was built

The engine's loop serves the clients too. A turn reads peers and clients, **then** the clock, runs the engine, and writes the replies that
it has just earned. Submitting each command as it is parsed would be simpler, and would let the engine's time be charged to its connection.
But a process that is paused between two sockets would then stamp the second's holds with the time from before the pause.

All figures are from `tappet bench --binary BUILD --duration 5s --warmup 1s --check=false` and the flags shown, on a virtual machine of 32 cores that
ran nothing else, with old and new alternating. Each number is one run, and times are those of writes. Steal time was under 1.5% unless it is given.

| | | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|
| The peak | before | 5.5, 4.6, 4.6 | 17.9, 10.2, 11.2 | 47, 43, 42 |
| | after | 3.2, 3.5, 3.4 | 13.4, 13.8, 13.7 | 39, 40, 39 |
| `--rate 10000 --seats 100000` | before | 2.5, 2.6 | 3.8, 3.9 | 349, 352 |
| | after | 1.8, 1.9 | 3.0, 3.5 | 314, 322 |
| `--value-bytes 2048 --seats 200000` | before | 279 | 963, and 32 elections | 61 |
| | after | 6.7 | 24 | 45 |
| `--rate 500000 --clients 200000 --connections 7` | before | 8.1 | 31 | 17.7 |
| | after | 8.2 | 67 | 14.6 |
| `--rate 1000000 --clients 400000 --connections 13` | before | 268; 74 with 12% steal | 958; 522 | 11.5; 10.9 |
| | after | 112, 97 | **4.6% failed**, against 0.15% and none | 7.7, 7.9 |

**The median fell, and the tail did not.** At the peak the one thread is about three quarters busy, so any hiccup makes a queue; and at 1M a second it is
full, where the old design had a second thread for the protocol. The gain in the tail has to come from a cheaper engine. Of a node's CPU at the peak
(`perf record -g`, on a busy machine) the loop is 65%: flushing groups and frames 26, peers' messages 15, waiting and reading peers 10, clients 7, submitting 5.
Our other suspects were innocent of the CPU at least: collection takes 0.8%, and describing the groups every 50 ms 0.2%.

## Pacing and sleeping

| A turn at most every | never rests | 150 µs | **250** | 400 | 600 |
|---|---|---|---|---|---|
| The peak: p50, ms | 2.8 | 3.0 | 3.0, 3.4 | 3.7, 3.7 | 4.5 |
| p99 | 12 | 19 | 11, 19 | 12, 13 | 9 |
| CPU, µs | 41 | 41 | 37, 39 | 36, 36 | 33 |

The p99 is noise here; the pace buys CPU with the median. So it does at 10,000 a second: 355 µs and a p50 of 1.5 ms with no rest, 314 and 1.8 at 250 µs,
and 262 and 2.4 at 500. No pace reaches 190 µs with a p99 of 2 ms. That needs fewer packets and a cheaper sync for each write.

A busy loop now sleeps in raw system calls, of which Go's scheduler is not told. That saved 7% of the CPU at 10,000 a second (314 and 322 µs, against 336 and 345), and
nothing at the peak, in CPU or in the tail. Such a sleep lasts 1 ms at most, and the collector's signal ends it. An idle loop still parks: see [idle.md](idle.md).

**Parking could lose a wake-up.** A level-triggered descriptor can stay on epoll's ready list after it has ceased to be ready, and arming it again then makes no edge.
Input that came just before the gate opened waited for the next packet or tick. It showed only once wake-ups from other goroutines came the same way.

## A crowd

With `--connections 8000 --processes 4` nearly every reply is a system call of its own, which wakes its reader. One loop cannot make them all.

| 40,000 connections; the generator fills the host | p50, ms | p99, ms | CPU, µs | Steal |
|---|---|---|---|---|
| before: four client loops | 9.6, 8.3 | 231, 64 | 71, 69 | 8, 13% |
| one loop, with a bound on the clients' part ("node: one loop runs a request to completion") | 285 | 2,736 | 42 | 10% |
| **and couriers** | 9.2 | 84 | 54 | 8% |

A courier is a goroutine that makes one turn's small writes, beyond the first two. The connection stays on the loop, so nothing about it needs a lock, there
is one queue to be fair in, and the load itself decides whether any courier runs. Whole client loops beside the engine's were not built again: they would bring
back a second queue, and shares that depend on where a connection lives.
