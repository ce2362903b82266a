# The proxy within 10 ms

**The problem.** One proxy of four cores should serve 150,000 requests a second of [the backend load](backend-load.md) at a write p99 of 10 ms. After [the last attempt](a-faster-proxy.md) it kept up with that rate, at a p99 of 20 to 50 ms.
**The target is not met.** We gave each loop its own connections to the leaders, which we call twins. Before three nodes that shortened the waits. [Before five it lost](#with-five-nodes), so we took it out again.
What is left is that the last loop gets fewer connections.

Unless it says otherwise, a figure is from one run of 5 or 6 s on a virtual AMD EPYC that others were using:

```sh
tappet bench backend --proxy --connections 2000 --groups 60 --move-every 2s --nodes 3 --cores-per-node 4 --rate 150000
```

The old build is `6f75d9aa`. Steal time is in brackets, and every history was valid. The cost of the same work varied by a sixth from one minute to the next, which is more than the proxy has to spare at this rate.
The benchmark gives the proxy the highest cores, and on this machine the last of those takes the interrupts of the nodes' disk. *Clear* marks the runs in which we left that core out.

## Where the time went

A throwaway build noted five times for one request in eight. These are means in µs, from one clear pair of runs.

| Wait | Typical, old | Slowest 1%, old | Typical, with twins | Slowest 1%, with twins |
|---|--:|--:|--:|--:|
| From the poll to the forwarder | 305 | 3,169 | 228 | 1,267 |
| Until the call leaves | 400 | 2,786 | 299 | 419 |
| Until its reply has been read, which includes the node | 1,988 | 5,099 | 1,810 | 5,507 |
| Until the loop has that reply | 124 | 654 | 15 | 33 |
| **In all** | 2,818 | 11,710 | 2,353 | 7,228 |

A trace of the scheduler at 120,000 a second showed why. Five threads ran the links' goroutines, and the slowest hundredth of their waits for a core was 1.4 to 2.9 ms, behind a seated loop. Each such wait held up all the calls for one node.
The loops in turn waited for their cores for 13 to 21% of the time, behind those threads and the kernel's.

At 150,000 the proxy was also full, at about 25 µs a request. The limit is the first two rows, or 11 µs.

| Share of a full proxy's CPU | Old | With twins, 85% busy |
|---|--:|--:|
| The kernel sends replies to clients, and on loopback also receives them | 38% | 35% |
| The kernel reads their requests | 7% | 6% |
| The rest of the loops: TLS, parsing, the fair queue and polling | 26% | 27% |
| The forwarder's streams, routing and encoding | 13% | 8% |
| Writing to the leaders | 4% | 10% |
| Reading from them | 6% | 6% |
| Go's scheduler | 2% | under 1% |
| The kernel finishes the nodes' syncs | 3% | 6% |

These leads came to nothing.

- **Garbage.** Allocating is under 1% of a full proxy, and no collection fell into either profile. The collector was 1.4% of a profile that covered the warm-up.
- **Other system calls.** For each request there is one `recvfrom` and one `sendto`, and an eighth of a poll. All the rest were the links'.
- **The guard against resent writes.** A proxy has no tallies, and no function of the guard stands out there. At a node's plain address, all that is named for patience or tallies had 5.6% of that node's samples, and 4.6% of the other nodes'. We left it as it is.

## The twins

**Each loop has a *twin* of every link that it uses, and reads and writes that itself** (`2a628808`). [Numbered batches](numbered-batches.md) had rejected this unbuilt, for its small packets and for the second reader that it needs.

- The socket leaves Go's poller for the loop's (`poll.Line`), so a packet wakes no other thread.
- There is still one parser. A *tap* finds where each reply ends, and gives the parser only whole ones, so that never waits.
- The twin's goroutines do all that must wait: connecting, a request or reply of over 128 KiB, and a node that is slow to read. They also step in once a loop has left its twin alone for 50 ms. So a loop that is held up does not make its leaders look dead, or leave an answered write in doubt.
- A loop has at most 32 twins, and shares the old links beyond that. So a process needs at most 192 more files. Calls across slots, and what a cluster address relays, go as before.

**A loop that is behind writes only every 1.6 ms, or for 32 calls** (`c42bff99`). We had not seen that the goroutines' waits also did some good: the fuller the proxy, the fuller its packets. Twins alone lost that, and were worse than the old build whenever the host was slow.

These are all the runs at 150,000, as the write p50 and p99 in ms. The runs of one row were made in turn.

| Cores | Old | Twins alone | And fuller packets when behind |
|---|---|---|---|
| Clear | 4.6, 20 (2.6%) | 3.8, **9.3** (1.0%), with gaps of up to 0.8 ms | |
| Clear | | 3.4, **8.2** (0.4%) | |
| Clear | 7.4, 28 (0.9%) | 10, 47 (2.4%) | |
| Clear | 11, 49 (0.6%) | 11, 77 (3.1%) | |
| Clear, under `perf` | 15, 52 (4.6%) | 90, 134 (6.4%) | 3.8, 11.8 (0.2%) |
| Clear | 11, 35 (4.0%) | | 3.3, **6.9** (0.3%) |
| Clear, 10,000 connections | 62, 201 (0.7%) | 39, 113 (2.6%) | |
| With the disk's core | 5.5, 33 (0.7%); 13, 32 (0.7%), under `perf` | 3.8, 22 (0.2%), under `perf`, with gaps of up to 0.8 ms; 4.3, 20 (0.5%) | |
| With the disk's core | 20, 803 (7.5%) | | |
| With the disk's core | 46, 171 (1.2%) | | 28, 104 (3.2%) |
| Clear | | | 6.7, 53 (2.2%) |
| Clear, 10,000 connections | | | 35, 143 (2.0%) |

At 120,000 with the disk's core, twins alone had 6.0 and 42 (3.0%), and the old build 10 and 30 (2.9%).
The second change's own gain is not cleanly shown, since the runs without it had more steal time. It rests on those rows, and on a full proxy's CPU as a multiple of its sending to clients, which the host's speed hardly changes.
That was 2.61 for the old build and 2.68 for twins alone. It was 2.53 with this change and gaps of twice the usual length, in a run that fell behind.

## What the twins cost

**The nodes get four times as many connections from a proxy, and smaller packets.** In four profiles they used 3.6 to 4.1 cores with twins, and in one 3.5 without. All four processes together took 47 to 56 µs a request, where they had taken 44 to 52.

Light and pipelined loads are no worse. This is `redis-benchmark` through one proxy, as requests a second in two rounds, with twins alone. The runs are under a second each, and we did not note their steal time.

| | Old | Twins |
|---|---|---|
| `SET`, one client | 1,169, 1,165 | 1,183, 1,083 |
| `GET`, one client | 1,923, 1,801 | 2,222, 2,034 |
| `SET`, 50 clients | 27,400, 26,800 | 27,100, 28,700 |
| `GET`, 50 clients | 39,100, 36,000 | 37,300, 40,300 |
| `SET`, one pipeline of 100 | 64,500, 67,100 | 65,400, 61,200 |
| `GET`, the same | 135,000, 156,000 | 150,000, 141,000 |
| `SET`, one pipeline of 5,000 | 328,000, 308,000 | 327,000, 229,000 |
| `SET`, 32 pipelines of 32 | 282,000, 274,000 | 311,000, 267,000 |
| `GET`, the same | 352,000, 337,000 | 395,000, 427,000 |

One deep pipeline may have lost something, since its loop now also does the work of its links.

**A node's own plain address gains too.** We sent 60,000 requests a second, without TLS, to one of three nodes. The write p50 and p99 were 6.6 and 45 ms before (0.7%), and 3.2 and 18 with twins alone (1.0%, under `perf`).

**One test failed three times, and we explained only one of those.** `TestRedisCLILoadsTwoMillionSeatsThroughOneAddress` ran its five nodes on three cores at idle priority, and on a disk that other loads shared. It passed four runs of seven with twins, and all four without.
We kept the logs of the last failure, in which all five nodes said at the same moment that their disks had stopped. A compiler was using the same cores during the first, and the second's logs were not kept.
We then ran the two builds side by side on those cores. The test took 55.8 and 55.9 s. An endless pipeline of the same writes ran twice for 30 s: with twins it made 5% and 7% more progress, and its longest silences were 0.65 and 0.40 s, against 0.67 and 0.44.
Both builds gave errors in the first of those runs, 6,561 with twins and 1,000 without, and neither did in the second. So the old build fails there too, and we found no stall that twins add.

## What lost

| Option | Result |
|---|---|
| A loop that is behind leaves the replies to reads for the other loops to send, as [a node's helpers do](idle-threads-send.md) | It fell behind twice, with p99s of 210 and 449 ms (3.5% and 4.9%). The run without it, just after the second, had 20 ms (0.5%). |
| The loops take turns on the cores, every 10 ms, so that all share the slow one | The p99 was 266 and 303 ms (0.2% and 0.6%). Tests were running on the machine during both, so this is weak evidence. `ebfdee35` has these two, and `b8257dfb` removes them. |
| One twin for all the loops, which one of them reads and all write | Its packets should have been fuller, but writing took 10.6% of the CPU, and we did not find out why. The multiple was 2.78, and the p99 199 ms (7.2%). `c4084d92` has this and the next, and `c42bff99` removes them. |
| Longer gaps for a crowd, whether or not the loop is behind | With a bound of 1.5 ms the p50 and p99 were 3.8 and 8.7 ms (1.2%), against 3.4 and 8.2. Gaps of twice the length gave 4.9 and 15 (3.0%), and of three times 28 and 100 (0.5%, with the disk's core and tests running). |
| A busy loop gives connections to the others | Not built. No poller watches a connection on its way, and the guard tells other nodes that every connection has been polled. That needs a change to the specification first. |

**Wrong guesses.** We expected twins to save a tenth of the CPU, as no call crosses between cores. They did save about that in the forwarder and the scheduler, and spent it again on packets: a write to a link takes about 20 µs here, with the waking of the node.
Our first profiles showed a proxy that was half idle, because they covered the warm-up, whose rate is lower.
And our first version could end a call that passes messages on inside its own loop, where the forwarder may wait for room that only that loop frees. We found that by reading, and `TestACallThatPassesMessagesOnDoesNotEndInsideItsLoop` shows it.

## With five nodes

All of the above was measured with three nodes, to leave cores for other work. A loop writes to each node, so five nodes mean more and smaller packets. These runs of 6 s at 110,000 a second took turns on two otherwise idle machines, with under 0.5% steal time and 1,000 trains.

| | Write p99, ms | µs of CPU a request, for the proxy and the nodes |
|---|---|---|
| The old build, on the first machine | 30, 317, 25 | 74, 79, 77 |
| With twins | 602, 75, 139 | 92, 90, 88 |
| The old build, on the second | 106, 37, 166 | 80, 78, 78 |
| With twins | 55, 369, 983 | 87, 85, 99 |
| The same build without them | 39, 56, 43 | 77, 77, 79 |

**So twins cost a sixth more CPU, and the proxy fell behind sooner.** `2a628808` and `c42bff99` have them, and `21b0dc46` removes them. Our mistake was to judge a design that depends on the number of nodes with fewer than a cell has.

**The last loop gets three connections for five of another's** (`7f3c7dfc`). [Its seat](the-bad-seconds.md) has the core of the interrupts, and the links' threads go wherever there is idle time. These are write p99s in ms at 100,000 a second for 5 s, on a third idle machine.

| The last loop's share | First | Second | Third |
|---|---|---|---|
| The same as the others' | 676 (17%) | 40 (0.1%) | 283 (0.3%) |
| **0.6** | 387 (11%) | 28 (0.1%) | 46 (0.3%) |
| 0.3 | 260 (9%) | 23 (0.1%) | 148 (0.2%) |
| None | 578 (5%) | 688 (0.1%) | 463 (0.2%) |

The same change, with the share taken from the environment, made these runs. We did not time a proxy that has no core with interrupts, where it may cost up to a tenth of the capacity.

## What stands in the way

These were measured with twins, before three nodes.

- **The proxy needs 3.4 to 3.9 of its four cores at this rate.** Over half of that is in the kernel, and no function of ours has over 2%. So a host that is a sixth slower fills it, and so do 10,000 connections.
- **Each loop has a fixed quarter of the connections, so the slowest core sets the tail.** The nodes' syncs took 20% of the last core. Its loop was idle for 0.5% of the time, while two others were idle for a quarter. The slowest 1% of requests then waited 10 ms just to be read. A network card's interrupts would do the same.
- **Clients on many hosts share no packets,** since each has links of its own, up to 32. Nearly every request would then cost a write of 20 µs. We did not measure that.
- **The loops of a node's plain address have no seats,** and share four cores with four other busy threads.
