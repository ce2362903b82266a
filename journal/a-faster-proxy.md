# A faster proxy, for a crowd and for one worker

[A later page](the-proxy-within-10-ms.md) goes on from here.

**The problem.** [Numbered batches](numbered-batches.md) left two targets unmet. A proxy of four cores should serve 150,000 requests a second of the backend load at a write p99 of 10 ms.
And BullMQ through a proxy should do as many jobs as on a Valkey that syncs every write. Both are nearer now, and **neither is met.**

Unless a section says otherwise, the machine is a virtual Xeon that others were using. Two runs of one build could differ by half, so we give every run that compared two builds. Every history was valid.

## One worker

A worker that takes one job at a time is a chain of single writes. To see where its time went, we recorded every system call of Node, the proxy and the node for 0.1 s:

```sh
perf record -e raw_syscalls:sys_enter,raw_syscalls:sys_exit -p PIDS sleep 0.1
```

A job took about 1,700 µs. Node had 450 of those, the two scripts 300, and a sync 200. Most of the rest was three kinds of sleep.

1. **A loop handed each call to its link's goroutine.** That is queued on the loop's own processor, which the loop keeps while it dozes. Another thread must wake and steal it, and Go has it sleep first, for 3 µs that the kernel makes 70. So a call left after 200 to 500 µs.
   A loop now writes by itself while a link has fewer than 16 calls, and a call leaves after 40 µs. A `tcp.Outlet` beneath TLS keeps whatever the kernel will not take, so the loop never waits.
2. **The node's loops rested between turns,** for 300 µs each time, though nothing could gather. A loop rested whenever its waits had been short, and each rest made the next wait shorter still.
   It now does not rest within four paces of a *lull*, which is a whole pace in which nothing came. A crowd has no lulls, and a few clients who wait for their answers have one in every round.
3. **Parked goroutines slept through their input for up to 1 ms.** One thread of a Go process watches its poller, and runs whatever that wakes. If this was a loop, which then dozed in a raw system call, nobody watched any more.
   A loop that has been woken so now starts an empty goroutine. That wakes another thread, which takes up the watch.

These are jobs a second for one worker and one node. Each row adds to the one above, and each column is a series of runs in turn.

| | First series | Second | Third |
|---|--:|--:|--:|
| Before | 570, 637 | | 607, 702, 513 |
| The loop writes | 489, 468 | 544, 509 | |
| No rest after a lull | | 517, 388 | 504, 444, 548 |
| A thread stays at the poller | | | 925, 950, 844 |
| Valkey 9.1 | 818, 1,192 | 1,132, 704 | 1,350, 1,241, 1,100 |

**Each of the first two changes lost by itself.** With the first, calls came close enough together for the node to begin resting. The goroutine that it removed had also, by chance, woken a thread for the poller.
Only the traces showed that each had done its job, and had uncovered the next sleep. We did not time the third change without the others.

The last two changes are in package `poll`, so every node has them. This is `tappet bench --cores-per-node 2 --rate 3000 --seats 20000 --duration 3s`, with no proxy:

| | Write p50, ms | p99 | Servers' µs a request |
|---|--:|--:|--:|
| Without them | 1.46, 1.38 | 14.7, 16.2 | 409, 373 |
| With them | 0.82, 0.76 | 2.0, 2.0 | 488, 452 |

So a lightly loaded cluster answers in half the time, for a fifth more CPU. The pipelined load, at 1M a second on three nodes, cost 5.3 µs a request with them and without, in one pair of runs.

We rejected a count of requests as the sign of a crowd, since a follower sees none. We also rejected spinning while an answer is due. It would save the remaining wake-ups, but one client would then keep three cores busy.

## BullMQ now

This is the load of `BenchmarkBullMQ`, on one node, in three rounds of 1.4 s. The new build also has the same day's work on the engine's turns and on collections, so the gains with 50 jobs are not this page's alone.

| Processes, and jobs at a time in each | Before | Now | Valkey |
|---|--:|--:|--:|
| 1 × 1 | 535, 682, 674 | 873, 947, 794 | 1,025, 1,233, 1,120 |
| 1 × 50 | 4,306, 4,258, 4,220 | 5,562, 5,669, 5,427 | 5,713, 6,057, 6,532 |
| 8 × 50 | 5,402, 5,725, 5,503 | 7,051, 6,323, 7,228 | 5,956, 6,133, 8,492 |

On three nodes, one worker went from 516 to 780. Direct writes alone took 1 × 50 from 3,892 to 4,236, and from 3,817 to 4,354.

**What stands in the way.** A single write wakes seven threads besides the client's: the proxy's loop, the node's client loop and its engine, and on the way back the engine, the client loop, the link's reader and the proxy's loop. Valkey wakes two.
Each takes 15 to 40 µs here, and a job's two scripts have a sync each. With 50 jobs the limit is the engine, which spent 130 µs on a job. That profile is flat: keeping uncommitted changes in order is 12%, and applying 16%.
A walk that begins at either end of a collection no longer searches for its place. That search was about 4% of the profile, but the gain was lost in the noise.

## The crowd

`tappet bench backend --proxy --nodes 3` ran for 6 to 8 s, with three cores for each node, four for the proxy and five for the generator. "Waiting" is how many of the proxy's threads were runnable and had no core, from `/proc/PID/task/*/schedstat`.

| Change | Offered | Write p50 and p99 without it, in ms | With it |
|---|--:|---|---|
| Seats for the loops | 120,000 | 13.7 and 68 | 4.2 and 11.5 |
| Huge pages for the heap | 150,000 | It fell behind, but the host stole 14% | 6.9 and 65. It fell behind in another run, under `perf`. |
| More room for garbage | 150,000 | 6.9 and 65 | 5.3 and 24 |
| A seat is kept until a third of the time is waiting | 150,000 | 12.3 and 52, with 1.4 waiting | 4.2 and 207, with 0.6 waiting. This run allowed half. |
| All of them | 150,000 | 44 and 106 | 10.9 and 46 while the host stole 9%, and 4.9 and 27 |

- **Seats** are the clear gain. Without them the kernel puts two loops on one core, and leaves another idle. A proxy's loops fill all its cores, so its links' threads must use the seats too. A node's limit of a sixth took those for another program, and gave the seats up.
- **Huge pages.** A node's heap had them, and a proxy's did not. Their own gain is not shown.
- **Garbage.** A collection took 50 to 120 ms of the loops' cores, every 5 s. Most of the garbage is an object that `crypto/tls` makes for every read. There is now room for 192 MiB of it, and a run of 45 s had only one collection under load. The price is 360 MB of memory for 10,000 connections, where it was 170.

In the run of 45 s the proxy answered all of 150,000 a second on 2.7 cores, which is 18 µs a request. The write p50 was 3.6 ms, and **the p99 was 32 ms.**
A run of 25 s needed 3.4 cores, and had a p99 of 25 ms, with no collection. The nodes answered even their slowest hundredth of the writes in 8 ms, so **the tail is the proxy's.** Most seconds had a slowest request of 20 to 30 ms.
We suspected the 20 ms time slice that a seated loop asks for. But with the kernel's own slice the p99 was 25 and 37 ms, with 0.5 ms it was 30, and with 20 ms it was 89, in runs whose CPU also rose from 3.3 to 3.8 cores.
The tail follows that figure, so the loops are probably just too near full, and a link's thread that lands on one's core fills it. We did not trace that.

**On a virtual AMD EPYC none of this helps.** With five nodes of four cores, the old build answered 82,000 to 140,000 a second on different hosts. Ten variants of the new one answered 88,000 to 111,000, on a host where the old one answered 82,000 and 104,000.
They differed in seats, huge pages, the number of loops, their pace, and the gap between a link's writes. The final combination was not among them.
The kernel has 45% of the proxy's time there. The generator, which does little but send and receive, needs 23 to 33 µs a request on those hosts. At that cost four cores could hardly serve 150,000.

## What lost

| Option | Result |
|---|---|
| The loops write for a crowd too. Commit `77f1e296` has it, and `2143ad23` takes it out. | At 150,000 the p99 was 100 and 25 ms, against 11.5 and 16 with the goroutine. On the EPYC, with seats, it answered 92,000 to 104,000 against the old build's 106,000 to 140,000. A goroutine that has to wait for a core probably writes fuller packets. |
| A gap of up to 1 or 2 ms between a crowd's writes, in place of 400 µs | It saved up to 6% of the servers' CPU, and the tail was no better. |
| Three loops, and a core for the links | The loops were full, with a p50 of 17 ms at 150,000. |
| The loops also read the leaders' replies | Not built. It would save the readers' wake-ups, which are about a tenth of a full proxy on the EPYC. But a long reply must wait for room, so it needs a second reader beside the one that waits. |

**Wrong guesses.** We expected the forwarder's own code to be the limit, but it is a quarter of a full proxy, and flat. And our first outlet hid `CloseWrite`, so a recalled pop lost its reply. A test caught that before it was merged, and `00b7dea7` mends it.
