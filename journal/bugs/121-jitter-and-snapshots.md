# B121: jitter shrinks a snapshot's window

**How it showed.** Found by an independent AI model that tested the core. Over wide links whose delay each way varied from 20 to 100 ms, a node needed 80 to 85 s to catch up on 30 groups of 7 MB. At a steady 100 ms it needed 19.
Six groups of 4 MB that had no majority without it served after 9 to 12 s, against 5.3. No answer was wrong.

**Cause.** The sender takes any round trip that is 25 ms above the quickest of the last minute for a queue of its own making. With more jitter than that, it keeps only a chunk or two in flight.

**Fix** (`peer/window.go`). The sender compares one trip with the next, and averages their differences. It allows four times that on top of the quickest trip, but at most three more of those trips, or 250 ms.
A difference is left out if the sender's own window changed the same way. It counts as none if even the shorter trip was long, because that is what a standing queue looks like.

**Tests.** `peer.TestJitterCostsNoMoreThanItsLongestDelay` has lost its mark. `peer.TestSendersDoNotTakeEachOthersQueueForJitter` fails without the last rule.

**Cost.** Queues are longer where several senders share a link, or a thin link has jitter. These are medians of 20 seeds on the tests' model of a link.

| | Before | Quick to believe, slow to forget | A plain average | With the rule for a standing queue (kept) |
|---|---|---|---|---|
| 32 MB with that jitter; 5.8 s at a steady 100 ms | 83 s | 1.4 s | 2.2 s | 3.7 s |
| 130 MB with that jitter on 5 MB/s | 375 s | 25 s | 26 s | 39 s |
| Its usual and its longest queue | 0 and 24 ms | 167 and 373 ms | 74 and 259 ms | 18 and 172 ms |
| The same for eight senders on 16 MB/s, with no jitter | 30 and 48 ms | 228 and 402 ms | 148 and 378 ms | 48 and 94 ms |

**Tried earlier.** The sender went by the quickest of its last few trips, as jitter seldom makes all of them long.

| Trips | With jitter | Longest queue on a link of 9 Mbit/s, where 100 ms are allowed |
|---|---|---|
| 4 | 41 s | within that |
| 8 | 24 s | 209 ms |
| 32 | under 12 s | 779 ms |

What mends it also hides a real queue, behind which every vote and write then waits.

**In a busy group** the node did not catch up until the writes eased, as more was logged during one copy than [the leader keeps](34-snapshots-for-ever.md). With that jitter, a group of 40 MB that was written at 0.9 MB/s needed 80 to 100 s for each snapshot,
and the node was not ready after 270 s. At a steady 100 ms it was after 20, and with jitter and a group of 20 MB after 67.

**A route that grows longer** still shrinks the window, since it looks like a standing queue. That ends a minute after the quickest trip was timed. On the tests' model of a link, 32 MB took 61 s just after round trips had grown from 20 to 100 ms, 32 s half a minute later, and 2.1 s after a minute.
