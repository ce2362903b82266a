# Where the time goes

This is the main job beside what the hardware allows: [a backend's load](backend-load.md) on five nodes of four cores, with 60 groups and popular trains that change every 2 s.
Measure it again after each large change, with `tappet bench backend --cores-per-node 4 --groups 60 --move-every 2s --rate R --phases`.

## The table

These are two runs of 20 s at 280,000 requests a second, one after the other on a virtual AMD EPYC of 32 cores. *Before* is `6f75d9aa`, with 8.5% steal time, and *now* is `1a762450`, with 4.4%. So part of the difference is the host's.
They had 19,000 connections, which is as many as one generator could open. [Separate machines had 40,000](forty-thousand-connections.md). The job is a stream of single requests, so the table has the typical one and the slowest 1%, in ms.

| | The limit, and how we counted it | Typical, now | The slowest 1%, now | Typical, before | The slowest 1%, before |
|---|---|--:|--:|--:|--:|
| **A write, as its client saw it** | 0.5: one sync, and two trips over loopback | 3.7 | over 12.9 | 5.4 | over 44 |
| From the socket to the engine | | 0.16 | 2.4 | 0.23 | 15.2 |
| Waiting for the engine's turn | | 0.26 | 2.7 | 0.34 | 3.5 |
| The turn in which it runs | about 0.02 for its own script | 0.39 | 3.6 | 0.52 | 4.3 |
| Waiting for a majority | 0.42, which is a typical sync | 1.37 | 3.5 | 2.19 | 4.4 |
| Applying | | 0.16 | 1.2 | 0.25 | 2.0 |
| Back to the socket | | 0.28 | 4.6 | 0.47 | 16.9 |
| **A read, as its client saw it** | 0.1: one round trip to the followers | 2.9 | over 10.6 | 3.7 | over 42 |
| **CPU for a request** | 11 to 13 µs, which an echo server with TLS took on another machine | 46 µs | | 48 µs | |
| **Requests a second** | 1.5 to 1.8M, which is 20 cores at that cost | about 240,000 within 10 ms | | | |

| What the machines did | Computing | Hearing and sending to peers | Submitting writes to the disk | Waiting |
|---|--:|--:|--:|--:|
| The engines' threads, by their mean turn | 50% | 21% | 7% | 22% for work, and under 1% for other threads |
| The nodes' 20 cores | 64% in all | | | 36%, idle |

These are the shares of the nodes' CPU, from a profile of `6f75d9aa` at 250,000 a second. It had 33% steal time, and a quiet profile of a later build had the three kinds of thread at 37, 31 and 20%, against 45, 27 and 18.

| Work | Share |
|---|--:|
| The kernel sends replies, and on loopback also receives them for the client | 25% |
| The kernel reads requests, and polls | 8% |
| The rest of the client loops: TLS, parsing, the fair queue and fetching connections into the cache | 19% |
| Running scripts and reads | 13% |
| Applying, at five replicas | 8% |
| Raft, and the peers' sockets | 11% |
| The log and checkpoints | 5% |
| Go's scheduler, idle helpers, new pages and the rest | 11% |

**Why the last were last.** Before, they waited for a client loop that had lost its core. Now they meet a node that is past its capacity, in the tenth of a second after another train has become popular, or a core that the host has taken. [The bad seconds](the-bad-seconds.md) has the traces.

## The capacity, beside release 1.2.0 and Valkey

These are write p99s in ms, with the steal time in brackets. The systems took turns on an otherwise idle EPYC, with one generator and 10,000 connections. Tappet's runs lasted 14 s.
Valkey 9.1 has two replicas and three I/O threads, and syncs every write. Its runs lasted 8 s, within which the popular trains did not change.

| | Requests a second | Three runs | The median second's p99 | The worst second's | µs of CPU a request |
|---|--:|---|---|---|--:|
| Tappet, `7f3c7dfc` | 175,000 | 7.7 (2.7%), 59 (24%), 156 (43%) | 6, 15, 112 | 20, 109, 239 | 64 to 65 |
| | 250,000 | 11.6 (0.2%), 8.5 (0.4%), 7.0 (0%) | 8, 8, 6 | 28, 17, 18 | 51 to 52 |
| Release 1.2.0 | 175,000 | 39,108 failed (38%), 34 (14%), 9.6 (0.1%) | 39, 14, 8 | failed, 54, 25 | 56 to 62 |
| | 250,000 | 34 (1.1%), 18 (0%), 53 (2.1%) | 22, 15, 26 | 59, 39, 82 | 46 to 51 |
| Valkey | 45,000 | 71 (31%), 7.7 (0.2%), 8.6 (0.2%) | | 90, 11, 10 | 281 to 298 |
| | 65,000 | 77 (40%), 14 (0.4%), 13 (0.3%) | | 94, 26, 30 | 196 to 215 |

At 230,000 on another such machine, which was a tenth slower, the write p99s were 13.9, 14.1 and 9.0 ms. So 250,000 is at the edge, and we ran a later build, `ce3b1192`, for longer and beside more of Valkey's settings.
These runs took turns with release 1.2.0 on a third machine.

| Write p99, ms | This build | Release 1.2.0 |
|---|---|---|
| The main job at 240,000, for 60 s | 9.3 (0.8%), 13.3 (3.8%), 10.0 (0.1%) | 54 (3.6%), 102 (0.2%), 58 (0.1%) |
| Its µs of CPU a request | 54, 55, 53 | 51, 49, 50 |
| One train at 120,000, for 6 s | 23, 21, 27 | It fell behind in all three. |
| One proxy at 70,000, for 6 s | 15, 17, 16 | 21, 23, 12 |
| The pipelined load at 1.5M, for 8 s | 10.0 (1.8%), 8.8 (0.3%), 11.1 (1.6%) | 8.7 (0.2%), 12.2 (5.1%), 45 (0.1%) |
| Its µs of CPU a request | 8.4, 8.3, 8.7 | 7.7, 8.2, 7.5 |

These took turns with Valkey on a fourth.

| Write p99, ms | Requests a second | Three runs |
|---|--:|---|
| Tappet, for 30 s | 170,000 | 65 (38%), 5.7 (0.3%), 10.6 (18%) |
| Tappet, for 14 s | 240,000 | 786 (34%), 8.1 (0.1%), 7.8 (0.4%) |
| Tappet, on one train | 100,000 | 13.0 (12%), 4.3 (0.1%), 8.5 (2.8%) |
| Tappet, through one proxy | 50,000 | 23 (37%), 8.1 (0.1%), 11.9 (0.1%) |
| Valkey with two I/O threads | 50,000 | 14.3 (6.7%), 6.6 (0.1%), 6.8 (0.2%) |
| | 60,000 | 13.2 (4.8%), 8.0 (0.1%), 10.4 (0.4%) |
| With three | 50,000 | 9.2 (2.5%), 15.4 (19%), 8.6 (0.3%) |
| | 60,000 | 12.9 (2.9%), 17.8 (19%), 11.5 (0.1%) |
| With four | 50,000 | 112, 344, 107 |

So on a quiet host **this build holds about 240,000, release 1.2.0 about 175,000, and Valkey about 60,000,** for which two I/O threads are best on the EPYC. That is about four times Valkey, though we did not try that above 60,000 with two threads.

| Target | Result |
|---|---|
| 450,000 a second within 10 ms | Missed: about 240,000 on the EPYC. We had no Xeon this time. |
| Four times Valkey | Just about met, in short runs on a quiet host. |
| 26 µs of CPU a request | Missed. It is 51 µs there, which is up to a tenth more than in release 1.2.0, and 15% more at 175,000. |
| The worst second's p99 is at most twice the median second's, at 70% of the capacity | Missed in both quiet runs: 20 ms against 6, and 17 against 6. In the second, 29 seconds of 30 had 7 ms or less. |
| 150,000 through one proxy | [Missed](the-proxy-within-10-ms.md#with-five-nodes): it holds about 50,000, and is nearly full at 100,000. |
| 200,000 on one train | Missed: it holds 100,000. At 120,000 to 130,000 most runs have 10 to 27 ms, and some fall behind. |
| A node's return at most doubles the p99 | [Mostly missed](a-node-returns-under-load.md), but the worst second fell from about 750 ms to between 8 and 45. On [separate machines](forty-thousand-connections.md) it still had bad seconds, and failures. |
| A pause is over within 1 s of the election | [Met on one machine](a-node-returns-under-load.md), for a client that tries another node after 0.5 s. It was before, too. |

## What stands in the way

- **A client's socket costs more than the target allows for the whole request.** The client loops and the helpers' sending take 23 µs a request on the EPYC, and two thirds of that is in the kernel. The generator, which does little but send and receive, takes 22 to 25.
- **A node must take 36% of the load for 60 to 90 ms after each shift,** and is full at 75,000 to 110,000 a second. That allows 210,000 to 300,000 in all, although a third of the cores are idle. Quicker rules for moving leaders [also moved them for no gain](the-bad-seconds.md#a-shift-of-the-load).
- **The fixed cost is 0.87 of a core for each node,** or 17 µs a request at 250,000. Fewer turns save a part of that, and [lengthen every request](the-bad-seconds.md#what-lost).
- **Steal time still costs the limit.** At 170,000 the p99 was 10.6 ms with 18% of it, and 65 ms with 38%. A write passes through at least five threads on three nodes, and each waits whenever its core is taken.

## On the Xeon, with 20 groups

These are earlier figures, with popular trains that changed every 10 s.

### The table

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

### The capacity, beside Valkey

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

### What stands in the way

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
