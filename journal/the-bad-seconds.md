# The bad seconds

**The problem.** With half of the cores idle, a few seconds of each run had a write p99 of 15 to 35 ms, and those set the capacity. Nobody had traced them.

**The result.** There were four causes, and three were about which thread had which core. At 280,000 requests a second, the median second's p99 fell from between 19 and 30 ms to between 9 and 13.
The cause that is left is the first tenth of a second after other trains become popular. The CPU for a request did not change.

Unless it says otherwise, a figure is from this command on a virtual AMD EPYC, with the steal time in brackets. Every history was valid.

```sh
tappet bench backend --cores-per-node 4 --groups 60 --move-every 2s --rate R --by-second --phases
```

We had two kinds of machine. The *shared* one ran Linux 7.3, and others built and tested on its generator's cores. The *idle* ones ran Linux 6.18 and nothing else, and were a new machine for each comparison.
A request cost about a fifth more on those, so figures compare only within one table.

## Finding the causes

A profile hides all of this, because the stalls are a hundredth of the time. We recorded `cpu-clock` and `sched:sched_switch` on the nodes' cores, and drew each core as a line with one letter for each millisecond.
Here E is the engine's loop, C a client loop, H the helper, and P the thread that has the kernel supply new pages. A dot is an idle core. These two pieces have been tidied of other threads and of missing samples.

```text
H..HHH.HH..K..KKk.........C..C...CC.C..C.....................
.....CC........HHHHHH.H....H..H...HH.H...C.C...CC......C.CCC.
EECCEECECCCEEEEEECEEEECECECEEECEECECECCCEECCEEEECEECEEECEECEC    two loops on one core
.C.C...C.....CC.C.C..CC..................H.HHH.........HHH..H    beside one that is nearly idle

PPPPEEEEPPPPEEEEEEEEPPPPEEEEPPPPEEEEPPPPEEEEPPPPEEEEEEPPPPPPE    the engine has half of its core
```

| Cause | What showed it | Cure |
|---|---|---|
| Loops left their [seats](engine-on-every-core.md#seats-c1104991), and the kernel then put them on one another's cores | In 7 s at 240,000, the engine and the client loops of five nodes waited for other loops for 530 ms, in waits of over 1 ms. | They leave only for another program. |
| A new huge page holds a core for up to 4 ms | They waited for P for another 200 ms, in bursts of 40 to 100 ms. | P runs on the helper's core. |
| One core takes the disk's interrupts, which cost 28% of it | With a client loop there, that node's slowest answer was over 70 ms in nearly every second. | The helper has that core. |
| A collection took 100 ms of CPU | A log of every 10 ms showed one episode of 30 to 80 ms at each node in 10 s, with all phases long. | [Less garbage, and less to mark](less-garbage-and-cheaper-writes.md). |
| Other trains become popular | [See below](#a-shift-of-the-load). | Only partly cured. |

**What amplified a stall.** A loop left its seat for 5 s once it had waited for its core for a sixth of half a second. But the kernel also counts it as waiting while the host holds back a virtual core, and so did a burst of new pages or of handshakes.
A loop that had left then landed on another's seat, which made that one leave too. So a short stall of any kind cost a node its seats for many seconds.

## What each change gained

### Seats are kept (`86c76da7`), and pages come on the helper's core (`44639fa5`)

A loop that has waited now asks what other programs have computed on the process's cores, and leaves only if that is over half a core. A proxy needed a rule of its own for its links' threads, and that is gone.
These runs of 10 s at 300,000 took turns on an idle machine, with a prototype of the two that never left its seats. The generator was itself late by 7 ms or more in all of them.

| Write p99, ms | First | Second | Third |
|---|---|---|---|
| Before | 33 (1.0%) | 101 (9.5%) | 41 (2.6%) |
| With both | 17 (1.1%) | 55 (5.2%) | 37 (2.8%) |

We did not time the two apart. Our first cure for the pages was to rest after each one, and loops still waited 170 ms for them in 7 s, since one page is already too long.

### The helper has the core of the interrupts (also `86c76da7`)

Keeping the seats made this cause worse, since a loop could no longer flee from that core. On an idle machine with no steal time, nearly every second at 260,000 had a p99 of 15 to 40 ms, but one run in twelve had mostly 5 to 6.
Each node chose its seats at random, so we fixed the choice, in runs of 8 s at 260,000.

| On the core of the interrupts | Write p99, ms | That node's slowest answer in its median second, ms |
|---|---|---|
| A client loop | 24 (8.1%), 26 (2.9%), 33 (0.9%) | 107, 145, 164 |
| The helper | 31 (13.7%), 21 (9.7%), 12 (0.9%) | 26, 22, 16 |

A process reads `/proc/interrupts` once, as it starts. We also designed loops that trade seats when they wait much, but a collection would then move the bad core back to a loop. We did not build that.
If the interrupts later move to another core, the choice is no better than the random one was.

### The generator has seats too (`52dd3553`)

On the idle machines it sent its slowest 1% over 5 ms late at 300,000. With seats, it sent them 0.7 to 2 ms late at 260,000. That is the same for any store, and all comparisons since then use it for both builds.

### A shift of the load

The most popular train has a sixth of the requests. Its leader gives most other groups away, so after a shift that node is nearly idle, and the new train's node has about 36% of the load.
These are thousands of requests a second at the five nodes, from a run at 250,000, with the wait before the fifth node's engine.

| ms after the shift | Requests | Wait, ms |
|--:|---|--:|
| −10 | 43, 48, 52, 52, 46 | 0 |
| 30 | 63, 50, 7, 50, 75 | 1 |
| 70 | 65, 47, 8, 47, 80 | 5 |
| 90 | 62, 45, 9, 50, 73; the handover begins | 8 |
| 130 | 62, 48, 72, 50, 76 | 10 |
| 190 | 62, 49, 54, 48, 39 | 0 |

**A wrong guess** was that moving a leader is what costs. In six runs, about 300 handovers each took 1 to 9 ms, and half took 4 or less. The cost is the 60 to 90 ms before the first one, during which a node is past its capacity.
In five of those six runs, the worst shift was at the node that has the disk's interrupts, which is full at about 75,000 a second. In the other, a node was behind for 200 ms before it gave anything away, and we did not find out why.

We tried these rules in the unit tests' model, with 150 shifts at 300,000 a second. The figures are the share of requests that met a queue of over 10 ms.

| A node is full at | 85,000 | 95,000 | 105,000 | Moves in a shift |
|---|--:|--:|--:|---|
| As it was | 2.15% | 0.57% | 0.16% | 6.9 to 8.5 |
| A cell rests 60 ms between rounds of moves, and not 120 | 1.14% | 0.26% | 0.08% | 6.7 to 7.7 |
| A group that has just come may move on | 1.58% | 0.45% | 0.08% | 5.8 to 6.7 |
| **The first, and the second after 0.5 s** (`a907a722`) | 0.97% | 0.24% | 0.09% | 6.7 to 7.5 |
| A third of the evidence | 2.50% | 1.09% | 0.38% | 8.7 to 9.3 |
| Costs are means over 20 ms, and not 60 | 0.92% | 0.27% | 0.06% | 7.2 to 8.4 |
| That, a third of the evidence, and groups that may move on | 0.39% | 0.07% | 0.02% | 7.1 to 7.8 |

Means over 20, 30 or 40 ms also moved leaders for no gain, as to peers that are small and full, and so failed the older tests. We did not time the chosen rule by itself on real nodes.

### All together

These runs of 20 s at 280,000 took turns on an idle machine. The later build also has less garbage.

| | Write p50, ms | p99 | The median second's p99 | The worst second's | µs of CPU a request |
|---|---|---|---|---|---|
| Before, `6f75d9aa` | 5.2, 5.2, 5.0 | 78 (0.7%), 38 (1.7%), 119 (0.1%) | 30, 23, 19 | 137, 56, 189 | 52, 52, 49 |
| After, `19a5b03f` | 4.1, 4.7, 4.1 | 25 (0.1%), 20 (1.6%), 20 (0.1%) | 9, 13, 11 | 69, 36, 38 | 50, 52, 50 |

**One train gained nothing.** At 130,000 a second for 6 s, the write p99s were 20, 18 and 35 ms before, and 10, 48 and 223 after. On another idle machine they were 13, 10 and 6 before, 14, 26 and 6 with the seats alone, and 10, 10 and 17 after.
Its leader uses 3.1 to 3.6 of its four cores at that rate, and the other nodes 0.4 each.

## What lost

| Option | Result |
|---|---|
| All other threads are kept off the loops' cores | The write p99 at 250,000 was 16 ms (0.8%), against 10 (4.5%) for keeping the seats alone. A trace showed loops that stood idle during a collection, waiting for threads on the crowded core. `bcf9992b` has this and the next two, and `b149bee9` removes them. |
| Those threads have a lower priority | It was 26 ms (10.8%). With a collection every second and the loops' priority raised instead, it was 83 ms (9.7%) against 17 (2.5%). Steal time spoils both, and it needs a privilege. |
| Loops are not tied to threads, and a seat follows its loop | Go takes a tied loop off its thread 33 times a second, and another thread must hand it back. That took over 1 ms once or twice a second. But the p99s at 300,000 were 138, 32 and 36 ms, against 17, 55 and 37. |
| Three client loops and no helper, which apply entries while they rest | At 260,000 the p99s were 27, 23 and 19 ms, against 31, 41 and 20, and the CPU was within 3%. But a loop must then have the core of the interrupts, and pipelines lose their helper. `a88b5265` has it, and `74fbbae4` removes it. |
| Five of Go's processors, so that one thread collects, or the kernel's usual time slice | With a collection every second, both had 17 ms, as the unchanged build did. |
| A build that is guided by a profile | It took 49.2, 49.7 and 50.1 µs a request, against 53.4, 50.4 and 49.4. That is too little for a stored profile and slower builds. |

**The fixed cost stays.** At 4,000 requests a second a node still uses 0.87 of a core. Its engine takes 2,200 turns a second, and 100 of a turn's 180 µs go to its peers' sockets and the log.
Separate runs differ by more than such settings do, so we changed them every 2 s within one run (`e95d0ea3`, removed by `8b51ad09`). These are the medians of the seconds of three runs at 280,000, on an idle machine with no steal time.

| | Write p50, ms | p99 | Cores in use |
|---|---|---|---|
| **As it is** | 3.7, 3.8, 3.7 | 7.7, 7.3, 7.2 | 13.6, 13.7, 13.5 |
| No turn of their own for the peers' frames | 4.1, 3.9, 4.0 | 8.1, 7.0, 13.2 | 13.3, 13.2, 13.2 |
| That, and a turn every 700 µs in place of 400 | 4.9, 5.0, 4.8 | 10.1, 9.1, 9.2 | 12.8, 12.5, 12.6 |
| The helper sends only for a loop that is behind | 4.1, 3.9, 3.8 | 12.4, 9.1, 13.0 | 13.6, 13.5, 13.4 |

So 7% of the CPU can be had for 1.2 ms, which is a bad trade for a limit of 10 ms. Larger portions after a stall, and client loops at twice the pace, showed no gain either.
A flaw of this method is that each setting always met the same shifts, so only its medians compare.

[Where the time goes](where-the-time-goes.md) says what now stands in the way.
