# B121: jitter shrinks a snapshot's window

**Open.**

**How it showed.** Found by an independent AI model that tested the core. Over wide links whose delay each way varied from 20 to 100 ms, a node needed 80 to 85 s to catch up on 30 groups of 7 MB. At a steady 100 ms it needed 19.
Six groups of 4 MB that had no majority without it served after 9 to 12 s, against 5.3. No answer was wrong.

**Cause.** The sender takes any round trip that is 25 ms above the quickest of the last minute for a queue of its own making. With more jitter than that, it keeps only a chunk or two in flight.

**Still open.** `peer.TestJitterCostsNoMoreThanItsLongestDelay` is marked: 32 MB take 76 s, against 5.8.

**Tried.** The sender went by the quickest of its last few trips, as jitter seldom makes all of them long.

| Trips | With jitter | Longest queue on a link of 9 Mbit/s, where 100 ms are allowed |
|---|---|---|
| 4 | 41 s | within that |
| 8 | 24 s | 209 ms |
| 32 | under 12 s | 779 ms |

What mends it also hides a real queue, behind which every vote and write then waits. A true mend must drain the link now and then to tell the two apart, as [the links for frames](39-queues-feed-themselves.md) do.

**In a busy group** the node may not catch up until the writes ease, as more is logged during one copy than [the leader keeps](34-snapshots-for-ever.md). With that jitter, a group of 40 MB that was written at 0.9 MB/s needed 80 to 100 s for each snapshot,
and the node was not ready after 270 s. At a steady 100 ms it was after 20, and with jitter and a group of 20 MB after 67.

**A route that grows longer** does the same, until a minute after the quickest trip was timed. On the tests' model of a link, 32 MB took 61 s just after round trips had grown from 20 to 100 ms, 32 s half a minute later, and 2.1 s after a minute.
