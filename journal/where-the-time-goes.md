# Where the time goes

This is the main job at full size, beside what the hardware allows: [a backend's load](backend-load.md) on five nodes of four cores. Measure it again after each large change, with `tappet bench backend --cores-per-node 4 --rate R --phases`.

## The table

This is one run of `8c6e7b01` for 20 s at 420,000 requests a second, on the 32-core Xeon with 0.3% steal time. The job is a stream of single requests, so the table has the typical one and the slowest 1%.
The last column is the typical request of [the earlier table](#before-the-last-speed-work), at the same rate.

| | The limit, and how we counted it | Typical | The slowest 1% | Typical, before |
|---|---|--:|--:|--:|
| **A write, as its client saw it** | 0.45 ms: one sync, and two trips over loopback | 3.8 ms | over 9.5 ms | 4.6 |
| From the socket to the engine | | 0.18 | 1.3 | 0.34 |
| Waiting for the engine's turn | | 0.30 | 2.5 | 0.26 |
| The turn in which it runs | about 0.02 ms for its own script | 0.53 | 4.0 | 0.47 |
| Waiting for a majority | 0.34 ms, which is a typical sync | 1.34 | 0.5 | 1.66 |
| Applying | | 0.19 | 0.9 | 0.39 |
| Back to the socket | | 0.28 | 2.8 | 0.30 |
| **A read, inside its node** | 0.1 ms: one round trip to the followers | 2.2 ms | 11.9 ms | 2.5 |
| **CPU for a request** | 11 to 13 µs, which an echo server with TLS takes | 35 µs | | 28 |
| **Requests a second** | 1.5 to 1.8M, which is 20 cores at that cost | 420,000 within 10 ms, for 20 s | | 320,000, for 60 s |

So the capacity is a quarter of the limit, a write takes eight times the least time, and a request costs three times the least CPU. **The wait has fallen, and the CPU has risen.**
About 5% of that rise is [the helpers' sending](idle-threads-send.md). Some is the host, on which the generator's own cost rose from 14.4 to 16.8 µs between two runs of that day. We have not separated the rest.

| What the machines did | Computing | Hearing and sending to peers | Submitting writes to the disk | Waiting |
|---|--:|--:|--:|--:|
| The engines' threads, by their mean turn | 60% | 26% | 7% | 6% for work, and 1% for other threads |
| The nodes' 20 cores | 73% in all | | | 27%, idle |

**Why the last were last.** They no longer wait for the disk: the slowest 1% of writes spent 0.5 ms on their majority. They spent 6.5 ms before and in the engine's turn, and slow reads look the same.
So they met a node that had more work than it could do. [Traces](the-slowest-writes.md) put most such seconds at a collection of garbage, or at the moment when another train became popular.

## The capacity, beside Valkey

These are write p99s in ms of runs of 60 s, with the systems in turn, and with the steal time in brackets. Valkey 9.1 has two replicas and three I/O threads, and syncs every write. No request failed unless the table says so.

| On the Xeon | Requests a second | Three runs | µs of CPU a request |
|---|--:|---|--:|
| Tappet, `8c6e7b01` | 300,000 | 10.6 (3.3%), 4.5 (0.1%), 10.0 (13.5%) | 38 to 41 |
| | 360,000 | 15.8 (9.7%), 9.7 (1.4%), 9.9 (1.2%) | 37 to 38 |
| Valkey | 100,000 | 9.0 (3.2%), 15.9 (3.2%), 16.3 (8.6%) | 141 to 143 |
| | 120,000 | 9.0 (2.0%), 13.0 (4.7%), 12.7 (2.7%) | 121 to 123 |

At three times Valkey's rate, Tappet's median p99 is the lower. **That is about three times, and no more.** Valkey's runs all had steal time, and on a quiet day it had 11.6 ms at 160,000, against which 420,000 is 2.6 times.
Short runs just before these had 12.9, 22.1 and 25.1 ms at 340,000, 400,000 and 450,000, with 4 to 12% steal time. Valkey had 8.1, 11.1 and 22.0 at 110,000, 130,000 and 150,000, with 1 to 3%.

| On an EPYC | Requests a second | Three runs | µs of CPU a request |
|---|--:|---|--:|
| Tappet, `8c6e7b01` | 220,000 | 9.3 (0.1%), 10.6 (0.1%), 7.5 (0.1%) | 52 to 54 |
| Before the last speed work, `3bf3f759` | 220,000 | 23.9 (4.5%), 1,974 with failures (12.4%), 8.6 (0%) | 47 to 53 |
| Valkey | 60,000 | 52.7 (0.8%), 49.4 (8.1%), 65.5 (0.4%) | 226 to 231 |

**On the EPYC the last speed work shows no gain.** The older build's one quiet run is as good, and took a tenth less CPU. We did not search for Valkey's capacity there.

An earlier comparison on an EPYC, of `84316d0d`, was spoiled by 5 to 60% steal time. Tappet had 12.8 ms, 827 ms and a failed run at 210,000, and 61, 45 and a failed run at 260,000. Valkey had 41, 60 and 207 at 50,000, and 47, 80 and a failed run at 70,000.

[The pipelined load](request-path.md) still takes 23% more CPU than in release 1.1.0.

## What stands in the way

- **The engine's thread is full.** It rests for 6% of the time on average, and the most popular train's group, which has a fifth of the load, runs on one such thread. Moving that group's reads to a helper should gain about a tenth.
- **A write has little to spare.** Its median is 3.8 ms, as it waits for five turns of about 0.5 ms and a sync. So any stall of 6 ms is too long, and a collection or a shift of the load is one.
- **The CPU has no peak left to remove.** [The profile is flat](request-path.md#what-stands-in-the-way), the kernel's sending is the largest part, and five replicas apply every write.
- **The generator needs seven cores at this rate,** so one machine of 32 cannot show much more.

## Before the last speed work

### The table

These are from the 32-core Xeon with no steal time, before [the engine's latest changes](engine-on-every-core.md). The phases are of one run of 20 s at 420,000 requests a second, which is just past the capacity.
The job is a stream of single requests, so the table has the typical one and the slowest 1%.

| | The limit, and how we counted it | Typical | The slowest 1% |
|---|---|--:|--:|
| **A write, as its client saw it** | 0.7 ms: one sync, and two trips over loopback | 4.6 ms | over 12.9 ms |
| From the socket to the engine | | 0.34 | 2.9 |
| Waiting for the engine's turn | | 0.26 | 1.1 |
| The turn in which it runs | about 0.02 ms for its own script | 0.47 | 2.1 |
| Waiting for a majority | 0.58 ms, which is a typical sync | 1.66 | 4.3 |
| Applying | | 0.39 | 1.5 |
| Back to the socket | | 0.30 | 1.8 |
| **A read, inside its node** | 0.1 ms: one round trip to the followers | 2.5 ms | 13.2 ms |
| **CPU for a request** | 11 to 13 µs, which an echo server with TLS takes | 28 µs | |
| **Requests a second** | 1.5 to 1.8M, which is 20 cores at that cost | 320,000 within 10 ms | |

So a request costs 2.3 times the least CPU, a write takes over six times the least time, and the capacity is a fifth of the limit.

| What the machines did | Computing | On sockets | On the disk | Waiting |
|---|--:|--:|--:|--:|
| The engine's thread, at 420,000 | 62% | 13% | 5%, to submit writes | 18% for work, and 1% for other threads |
| A node's four cores, at 440,000 | about 43% | about 21%, in all system calls | | about 36%, idle |

At 440,000 the two client loops took 51% of the CPU that was used, the engine's thread 31%, and the helpers 13%.

**Why the last were last.** Every phase of a slow request is long, so it met a stall of its whole node, and not one slow step. [The causes](engine-on-every-core.md#why-the-slowest-were-slowest) were threads that woke behind one another, snapshots, the collector, and the moment at which a new train becomes popular.
The nodes were neither always busy nor always waiting. Two or three of their threads were nearly full while a core stood idle, so the work went into spreading it, and into the stalls.

[real-machines.md](real-machines.md) has the same account for 5 and 45 separate machines, where about three quarters of a write's time went to the network.

### The capacity, beside Valkey

These are write p99s in ms. Valkey 9.1 has two replicas and syncs every write. Every history was valid.

| On an EPYC, with the systems in turn | Requests a second | Three runs of 60 s | µs of CPU a request |
|---|--:|---|--:|
| Tappet, `8689856a` | 190,000 | 7.4, 10.2, 7.4 | 51 to 53 |
| | 240,000 | 11.3, 21.0, 12.7 | 47 to 48 |
| Valkey, with three I/O threads | 65,000 | 1,376 at 22% steal time, 19.7, 22.7 | 198 to 215 |
| | 90,000 | 129, 211, 22.1 | 161 |
| Tappet 1.1.0, for 30 s | 60,000 | 5.5, 5.3, 5.0 | 88 to 93 |

We did not search for Valkey's or 1.1.0's capacity there, or try Valkey's other settings again. An earlier run with two threads had 11 ms at 50,000.

| On the Xeon, one run each | 80,000 | 120,000 | 160,000 | 220,000 | 320,000 | 440,000 |
|---|--:|--:|--:|--:|--:|--:|
| Tappet, `cba22a2e` | | | | | 7.8, for 60 s | 31, for 13 s |
| Valkey with two I/O threads, for 12 s | 6.2 | 12.2 | 195 | falls behind | | |
| With three | 3.1 | 5.2 | 11.6 | 52 | | |
| With four | 3.5 | 6.6 | 196 | falls behind | | |

**A wrong guess.** We had given Valkey two I/O threads, and three are better by a third here. `compare` now uses three. So the lead is 2 to 2.7 times on the Xeon, and about three times on the EPYC.
The same build costs 32 µs a request on one and about 43 on the other, so figures from different machines do not compare.

A later build, `a2c73d63`, ran once on the Xeon, at 380,000 for 60 s. The host took 13% of the time by then, so it does not compare with the runs above. It answered all, with a valid history, but the write p99 was 958 ms.
A typical write spent 1.7 ms on its way to the engine and 4.0 waiting for a majority, and the slowest 1% spent 14.8 and 7.7. **So we have not shown that the engine's changes raised the capacity of five nodes.**

### What this cost the pipelined load

These runs of 15 s took turns on the EPYC, with five nodes of five cores and under 0.6% steal time.

| | Write p99 at 1.5M a second, ms | At 2M | µs of CPU a request at 2M |
|---|---|---|---|
| Release 1.1.0 | 7.9, 7.4, 6.4 | 106, 9.6, 8.8 | 6.0, 5.6, 5.5 |
| `b9b5437a` | 9.9, 7.0, 7.6 | 18.6, 10.8, 10.7 | 7.5, 7.4, 7.4 |

The aim was that it gets no worse, and **that is missed:** it takes a third more CPU, and 2M is now just past 10 ms. Several client loops account for 9 to 13 points of that. [request-path.md](request-path.md) traces the rest, and removes a part.

### What stood in the way

- **The client loops fill first now.** They take 14 to 16 µs a request, and nearly half of that is the kernel's sending. [Batched sends and io_uring](crowds-and-readers.md) changed it by under 2%, and a third loop gained 5% but doubled a light user's wait.
- **A request waits for five turns,** each of which is paced so that its cost is shared. That is why a write takes 2.9 ms on a cluster that is half idle.
- **Five replicas apply every write,** which is a tenth of all CPU time or more.
- **The most popular train's group has a fifth of the load,** and one leader. So no balancing can give the busiest node less than that.
