# The main job with 40,000 connections

**The question.** On one machine a process may open only 20,000 files, so the generator cannot hold the main job's 40,000 connections.
At that size, with 60 groups and popular trains that change every 2 s, where does a request's time go? And what do clients see when a node returns with 8,000 connections to it, or is paused for 3 s?
Five servers and four generators are the fewest machines that answer it.

**The answer is only partial.** The machines that we got were starved by their hosts, and neither build could serve the main job's 150,000 requests a second on them. So we kept the 40,000 connections, and measured at 60,000.
No history was invalid. One generator's check in one overloaded run had no verdict, and all the others were valid. Four fifths of a typical write's time inside a node went to waiting for a majority.
A returning node still gives bad seconds, though fewer than in release 1.2.0. The steady runs and the pauses are too noisy to rank the builds.

## How it was measured

The five servers were virtual AMD EPYC machines of eight cores, and the four generators had four cores each. Every run had a new cluster of 60 groups, with TLS and the admin's login. This build and release 1.2.0 (`cba22a2e`) took turns, and this build was always the generator.
A process could open 20,000 files there too. That was enough, since a generator holds 10,000 connections and a node about 8,000.

**Traffic went through tunnels,** which use the machines' own cores and are slower than a real network. An idle round trip took 1.4 to 9.3 ms, and mostly 2 to 6. By the kernel's estimate, the median one between nodes took 7 to 12 ms at 60,000 requests a second, and 27 to 53 ms at 150,000.
Processors may also differ by a factor of two between such machines. Steal time is given here as a share of all of a machine's time.

```sh
tappet bench backend $URL --login secrets/logins/admin --trains 1000 --connections 10000 --move-every 2s \
  --rate $share --seed $i --duration 20s --start-at $t --json > $i.json   # on each generator
tappet bench merge *.json
```

Each generator had its own seed, which decides its requests and their times, but not which trains are popular. That depends only on the time since the common start. So all four have the same popular trains at once, under keys of their own with the same tags, and the busiest train's leader gets about 18% of all requests for it.
We used 1,000 trains, and not the usual 4,000. With 4,000, the first bookings and their check took a minute, and our first try missed its start and measured nothing. With 1,000, each move puts three new trains at the top, and the former three come next.

## At 150,000 requests a second

| Servers | Build | Answered a second | Failed | Write p50, ms | Cores that a node used | Steal time of each server, % | History |
|---|---|--:|--:|--:|---|---|---|
| The first five | this | 94,000 | 36% | 1,081 | 1.2 to 2.1 | 54, 0, 3, 33, 40 | valid |
| The first five | 1.2.0 | 108,000 | 25% | 1,499 | 1.4 to 2.1 | 54, 5, 23, 43, 35 | valid |
| With two replaced | this | 109,000 | 25% | 1,499 | 1.7 to 2.2 | 28, 9, 2, 46, 20 | three valid, and one with no verdict |

Over 1% failed in every second of these runs. After the first pair, we tried three more machines and kept the five with the least steal time in a short test. That did not help, so we stopped the next run of 1.2.0 as it was about to begin, and lowered the rate.
The check with no verdict was still reading the trains back when our script stopped the servers, 8 s after the run.

This build answered 13% less than 1.2.0 in the one pair. One pair on such machines cannot show whether the build is the cause. In its run, two starved nodes had almost no requests, so three nodes carried the load.
In this build's two runs, a typical write spent 38 and 84 ms inside its node, of which 27 and 74 went to its majority. The rest of its second or more passed outside the node, largely in the generators, whose requests wait for a free connection.

## Steady runs at 60,000

All further runs used the second set of servers. These lasted 20 s, and are in the order in which they ran. Times are in ms. A p99 is *failed* if over 1% of the requests got no answer within 2 s.

| Build | Write p50 | Write p99 | Its median second | Its worst second | Read p50 | Read p99 | Its median second | Its worst second | Failures, of 1.2M |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| this | 21 | 121 | 98 | 190 | 18 | 116 | 90 | 184 | 0 |
| 1.2.0 | 21 | 88 | 79 | 210 | 18 | 82 | 74 | 209 | 0 |
| 1.2.0 | 16 | 909 | 575 | failed | 14 | 905 | 567 | failed | 2,299 |
| this | 21 | failed | failed | failed | 17 | failed | failed | failed | 26,720 |
| this | 22 | 557 | 207 | failed | 19 | 549 | 208 | 1,974 | 701 |
| 1.2.0 | 24 | 506 | 113 | 958 | 22 | 432 | 111 | 958 | 2 |

**Every one of those failures was at the first generator,** which had 60 to 64% steal time in those runs. So the next table, of the same runs, also has the writes of the fourth generator alone, which was usually the least starved.

| Build | Cores that each node used | µs of CPU a request | Steal time of each server, % | Of each generator, % | The fourth's write p50 | Its p99 | Its median second | Its worst second |
|---|---|--:|---|---|--:|--:|--:|--:|
| this | 1.5, 1.5, 1.8, 1.1, 0.8 | 109 | 29, 23, 1, 29, 42 | 60, 26, 17, 2 | 16 | 61 | 48 | 119 |
| 1.2.0 | 1.2, 1.3, 1.4, 1.0, 1.2 | 102 | 38, 28, 10, 44, 17 | 4, 13, 41, 6 | 19 | 73 | 67 | 96 |
| 1.2.0 | 1.2, 1.3, 1.4, 1.3, 1.2 | 108 | 27, 6, 5, 16, 32 | 64, 6, 17, 7 | 13 | 40 | 37 | 70 |
| this | 0.7, 1.7, 1.7, 1.7, 0.7 | 108 | 47, 7, 1, 21, 45 | 63, 32, 23, 11 | 15 | 113 | 47 | 373 |
| this | 1.4, 1.5, 1.6, 1.0, 1.6 | 116 | 25, 12, 3, 44, 26 | 62, 33, 15, 3 | 15 | 174 | 67 | 623 |
| 1.2.0 | 0.6, 1.4, 1.5, 1.4, 1.6 | 107 | 31, 15, 2, 25, 28 | 60, 40, 21, 3 | 15 | 326 | 74 | 836 |

This build shows no gain here. Its merged p99 was the worse one in all three pairs, while the fourth generator's was the better one in two.

### Where the time goes

These are this build's three runs, in ms, from the account of all five nodes. The least that a write could take is two round trips and a sync, or about 7 ms at an idle round trip of 3 ms. The typical one took three times that.

| | Typical write | The slowest 1% of writes | Typical read | The slowest 1% of reads |
|---|---|---|---|---|
| From the socket to the engine | 0.1, 0.1, 0.1 | 1.2, 0.6, 0.3 | 0.1, 0.1, 0.1 | 0.8, 0.9, 0.4 |
| Waiting for the engine's turn | 0.5, 0.4, 0.4 | 6.5, 1.2, 4.9 | 0.5, 0.4, 0.4 | 7.1, 5.6, 5.5 |
| The turn in which it runs | 0.7, 0.6, 0.6 | 9.1, 3.0, 7.8 | 0.7, 0.5, 0.5 | 8.3, 3.8, 7.6 |
| Waiting for a majority | 9.1, 7.6, 8.2 | 24.6, 29.2, 29.5 | 6.6, 5.2, 5.8 | 20.2, 13.5, 26.3 |
| Applying | 0.5, 0.4, 0.4 | 3.7, 1.3, 3.7 | 0.4, 0.2, 0.3 | 3.9, 1.5, 3.7 |
| Back to the socket | 0.4, 0.3, 0.4 | 6.7, 2.2, 1.8 | 0.5, 0.3, 0.3 | 5.0, 3.5, 3.2 |
| **Inside the node** | 11.4, 9.3, 10.1 | 52, 38, 48 | 8.6, 6.6, 7.3 | 45, 29, 47 |
| **As the clients saw it** | 21, 21, 22 | over 121, failed, over 557 | 18, 17, 19 | over 116, failed, over 549 |

A typical sync took 0.7 to 1.1 ms, and a read, which needs none, waited for its majority only 2.5 ms less than a write. So most of that wait is the round trip. About half of a typical request's time passed outside the node.
The servers computed for 19 to 44% of their time, of which Tappet took about half. They waited for the disk for 2%, were starved for 1 to 47%, and were idle for 30 to 56%.

**Why the last were last.** The slowest 1% spent about 50 ms or less inside a node, so most of the clients' p99 arose outside, in the tunnels and the starved generators. In the slowest 1% of the engines' turns, the largest part was time without a core, at about 3 ms of 7 to 9.

## A node is killed, and returns

These runs lasted 32 s, with `--redial each`. The node was killed as second 5 began, and started again as second 8 began. There was time for only two runs of each build. The rows are in the order in which they ran, and have the write p99 in ms, with F for failed.

| Build | Seconds 0 to 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | 16 | 17 | 18 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| this | 96, 65, 598, 1,171, 1,810 | F | 913 | 151 | 51 | 57 | 52 | 479 | F | 54 | 126 | 49 | 105 | 78 | 69 |
| 1.2.0 | 75, 91, 85, 91, 369 | 73 | 83 | 190 | 313 | 120 | 232 | F | F | F | 1,507 | 877 | 272 | 659 | 573 |
| 1.2.0 | 132, 256, 82, 136, 133 | F | 144 | 113 | 211 | 191 | F | F | 251 | 92 | 127 | 426 | 118 | 1,147 | 680 |
| this, with three generators | 42, 42, 47, 57, 46 | F | 41 | 59 | 47 | 59 | 313 | 586 | 221 | 52 | 41 | 26 | 35 | 35 | 29 |

| Build | Groups that it led before | Groups at first | Seconds from the restart until it led 12 | Failures up to second 5 | Failures at the return | Steal time of that server, and of the others, % |
|---|--:|--:|--:|--:|--:|---|
| this | 12 | 6 | 9 | 1,160 | 1,280 | 19; 8 to 40 |
| 1.2.0 | 0 | 13 | 4 | 2 | 13,047 | 41; 14 to 40 |
| 1.2.0 | 6 | 14 | 3 | 635 | 2,450 | 4; 13 to 54 |
| this, with three generators | 11 | 8 | 6 | 803 | 0 | 2; 18 to 45 |

No two of these runs are quite alike. The first was slow for three seconds before the fault, which we did not trace. In the second, the node was starved and had given its groups away before it was killed.
In the last, the first generator missed its start by 0.4 s, so that run had 45,000 requests a second on 30,000 connections.

**The aim of at most twice the earlier p99 is missed.** This build had two or three bad seconds in both runs, and in the one at full size 1,280 requests failed. The node then logged `too many connections have yet to log in; closing some`, as it did in both runs of 1.2.0.
It had six or eight groups within a second of having none, and not [one cheap group first](a-node-returns-under-load.md). We suppose that several peers each gave it groups before its crowd showed, since a handshake takes several slow round trips here and only logins count. We did not test that.

## A node is paused for 3 s

These runs lasted 16 s, with `--read-timeout 500ms`. The node stood still in seconds 5 to 7. The table has the read p99 in ms, since reads are tried again elsewhere. Over 1% of the writes failed in seconds 5 and 6 of every run, and also in second 7 of the first two.

| Build | Generators | Seconds 0 to 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | Failures |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| this | all | 49 to 69 | 569 | F | F | 1,884 | 1,020 | 403 | 104 | 1,499 | 1,065 | 381 | 78 | 6,905 |
| | the fourth | 57 to 72 | 569 | 840 | 872 | 422 | 268 | 115 | 120 | 1,638 | 1,171 | 428 | 95 | 1,219 |
| 1.2.0 | all | 38 to 51 | F | F | F | F | F | F | F | F | F | F | F | 38,983 |
| | the fourth | 41 to 61 | 1,368 | F | 2,056 | 1,827 | 1,745 | 1,004 | 524 | 664 | 582 | 457 | 412 | 5,263 |
| 1.2.0 | all | 56 to 324 | 1,876 | F | 1,573 | 811 | 360 | 338 | 1,458 | 1,171 | 455 | 83 | 99 | 4,393 |
| | the fourth | 47 to 176 | 573 | 549 | 89 | 47 | 43 | 61 | 156 | 362 | 154 | 68 | 70 | 353 |
| this | all | F | 1,909 | 1,851 | 1,778 | 1,303 | 729 | 242 | 201 | 66 | 60 | 62 | 52 | 22,505 |
| | the fourth | 35 to 105 | 553 | 553 | 36 | 29 | 51 | 51 | 39 | 61 | 29 | 51 | 34 | 338 |

In the first pair, the long waits lasted for 6 s with this build, and came back for 3 s when the node took its groups again. With 1.2.0 they lasted until the run ended, 11 s after the pause began. In both, another server had over 40% steal time and used under one core. In this build's run it answered nothing from second 8 on, so three nodes carried the load.
In the second pair, the fourth generator's long waits were over within 2 s with either build, before the node woke. The first generator had about 50% steal time then, and in this build's run it was failing before the pause.
The paused server had 2 to 15% steal time in these runs, and the others 4 to 43%. We did not time the elections, so we cannot say whether the waits ended within 1 s of them.

## What is still unknown

We still have no table for this build at 150,000 requests a second on 40,000 connections. That needs machines with little steal time. The return is worth another look even without them, because it was slow also where the returning node's machine was quiet.
