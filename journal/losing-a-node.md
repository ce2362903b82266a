# Where the time goes when a node is lost

**The problem.** At 70% of capacity, the backlog should drain in 0.25 s after a kill, and in 1 s after a freeze. [Earlier runs](engine-under-a-backend.md#losing-a-node) had a slowest read of 0.6 to 0.9 s after a kill, and a p99 of 1.9 s after a freeze.

We built the program with a timestamp at each step, and ran `tappet bench backend --cores-per-node 4 --trains 1000 --duration 9s --event kill`, and the same with `pause`, on five nodes.
The cluster had just held 320,000 requests a second, so 220,000 is 70%. Each column is one run, and every history was valid.

| ms after the signal | Kill at 160,000 | Kill at 220,000 | Freeze at 160,000 | Freeze at 220,000 |
|---|--:|--:|--:|--:|
| Groups that the node led | 4 | 1 | 4 | 1 |
| Clients notice | 93 | 64 | 502 | 499 |
| Followers notice | 113 to 120 | 83 | 383 to 395 | 389 to 397 |
| Half of the groups have a candidate, and all | 127, 137 | 92 | 412, 415 | 417 |
| They have a leader | 134, 141 | 95 | 415, 417 | 420 |
| They have committed | 136, 145 | 97 | 416, 419 | 421 |
| The backlog has drained | **189** | **248** | **655** | **1,160** |

With so few groups, 90% of them is all of them. At 220,000, balancing had left the busiest node with only the hot group, which has a quarter of the load.
The last row is what `bench` now prints as `recovery`. About 400 scripts that were under way fail each time, since the generator never resends one.

## What we found

- **An election and its first commit take 14 to 32 ms,** most of it the wait for a turn to stand. There is little to gain there, and we changed nothing in the nodes.
- **A kill takes 65 to 120 ms to show.** Neither clients nor peers see a connection close before then, and the process has ended a few ms later. We take that for the kernel freeing its 700 MB first, so a larger node should take longer, up to the 400 ms of a freeze.
- **The 1.9 s after a freeze was the generator's.** It waited for its whole timeout of 2 s, though the groups had leaders after 0.4 s. No stock client notices a freeze except by a timeout, and [our advice](../examples/README.md) is 500 ms.
  So `--read-timeout` is that in a run with an event, against any store. A client with the usual defaults still waits for its 2 or 3 s.
- **The slowest reads after a kill came when the node returned,** 2.4 s after its restart, as it took its groups back: up to 286 ms at 160,000. The generator opened only 400 connections a second on each thread, which is slower than any real pool.
  It now opens them as fast as they are accepted, and the run at 220,000 had 65 ms at that point. That is one run on each side, so the cause is likely and not proven.

We had guessed that the generator needed to reload the whole table of slots, as most clients do. It follows each slot by itself, and the first run at a lower rate met both targets that way, so we left it.

## What stands in the way

The kill just meets its target at 70%, and **the freeze misses by 0.16 s.** The hot group gets 55,000 requests a second, so 27,000 are waiting when the clients time out. They all go to one leader, which keeps groups of its own for up to 0.5 s more.
The late requests stayed at a quarter of all until the end, which is that group's share. To drain them in 0.65 s, that leader served about 97,000 a second.

So the wait is the client's timeout, times the rate at which one node can serve one group, divided by what that rate has to spare. It would shrink with a quicker node or a shorter timeout, and not with a quicker election.
We did not lower the followers' patience of 400 ms. Clients are later than that already, and a noisy host would have needless elections.
