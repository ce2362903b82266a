# Moving slots, and splitting

The number of groups was fixed at `init`, and no number suits every size. With 60 groups on 150 nodes, 90 nodes lead nothing. With 4,096 groups on five, the write p99 was 191 ms.
So groups must be added while the cluster serves. [spec/handoff.md](../spec/handoff.md) has the rules. This page has the choices that the model left open.
Except where figures are given, the other options were rejected by argument, and were not built.

## Who drives a move

The first plan was a state machine in the giver's leader, with new messages between engines. But groups of different cells have no link, and every step would have needed timers and resends in the core.

Instead each step is an ordinary internal command, and a mover beside the leader sends them one after another. Each group's log decides what a step does, so the mover needs no state of its own and is straight-line code.
It also encodes the frozen slots off the loop. The simulator runs the same code as a coroutine. The cost is that only one part of 256 KiB is in flight, so a copy takes a commit for each part.

## Which slots a group owns

Marking all 16,384 slots in every group would cost megabytes for each replica, and a migration of old directories. So only slots that have moved have a tenure, and the rest are served.
The check is two lookups for each request. It takes 7 to 10 ns while the slot is in the cache (`BenchmarkServes` in `kv`).

That left one hole. A forwarder computes the range of a `FLUSHALL` at one node, and sends it a moment later. If the first slot has moved by then, its new group would take the rest of the range for its own, and delete nothing there.
So ranges of the table are never joined, and a command on a run of slots fails unless all of them are at the same stage.

## Expiries

Fixing the shift between the two log times when the copy begins would need no work at the Take. But the two leaders' clocks drift while the copy runs, so a short hold could end early.
So staged expiries lie 139 years ahead, and the Take rewrites them. It rounds up, so that no hold is shortened. That alone would have revived, for a millisecond, a key that had just expired at the giver, so those are dropped.

Retry records were to travel in the Take. A hot slot has millions, so they travel ahead with the keys.

## Founding

`init` names its founding processes by nonce. Done that way, a restart of most founders would leave a group that can never elect, and group ids are dense, so it would stay as a tombstone.
Founding late as a suspect, as `init` may, would turn a disk that is known to be lost into one that is only in doubt.
Members therefore first save an empty replica, and the map then names those. That needs no new rule of recovery, and survives any restart. Its price is that all members must be up for it.

## Finding the new owner

Waiting for the map would put group 0 and gossip into the pause. So a node's view applies a handoff as soon as its own replica, or gossip, shows the Take. The pause is then three commits: the Give, the last part and the Take.
For a slot of 110 MB, the longest wait was 30, 32, 36 and 80 ms in four runs on a busy machine, where it was 14, 26, 16 and 51 ms without a move.
With the later table of keys it was 31, 42, 49 and 91 ms.

**A wrong guess:** that the Go client needed no change. It takes one `MOVED` to be about a whole range, which seemed to cost one more redirection at worst. But a range that is being divided then flaps between two nodes until the client
has fresh bounds, and calls back off. Splitting 10 groups into 60 and then 120, at 30,000 requests a second:

| | Slowest request | p99.9 |
|---|--:|--:|
| Whole ranges only | 2,474 ms | 1,065 ms |
| The table is cut when the split begins, and the client follows single slots after one wrong guess | 305 ms | 175 ms |

Each is one run, with a load average near 300 on 32 cores, so the medians were 37 and 17 ms. The two changes were not measured apart.
Before them, a split of 60 groups into 600 at 50,000 a second, on the same overloaded machine, had failed 45% of its requests, with a valid history.

## What reading found, and tests did not

Staging a slot overwrote the mark that its earlier Drop had left. A backup goes by that mark to see that it lacks a slot, so it could have missed one on its way back. The model had kept the version all along.

## A giver that fails at the last moment

At first the last parts followed the Give. They lived only in the leader's memory, so its successor had to copy the slots again while their clients waited. That was an exception to the 5 s.

| Option | Why not |
|---|---|
| Name parts by log position, so that a successor can make the rest from its log | The log may have been trimmed, and commands would have to read it. |
| Put the last changes in the Give's own entry | The leader knows only the committed ones when it decides the Give. |
| Hold the requests in the leader's memory, and then give | It saves a commit, but all that writes without a request, such as a feed's expiries, would need its own check. |
| **Commit a Pause, send the last parts, and then commit a Give that names the copy** | Chosen. A successor resumes a paused slot, and sends the Take of a given one. |

The wait is now four commits and not three. For the slot of 110 MB it was 24, 31, 42 and 77 ms, on three cores of a busy machine. `handoff.TestNoFailureOfTheGiverMakesClientsWaitForACopy` fails the leader before each step in turn.

Two cases still make clients wait for a copy. Writes may outrun it. And the taker cannot tell which of two copies is the later, so a deposed leader's Begin that arrives between the last part and the Take discards a complete copy.
Naming copies by term would order them. It was not built, since a group that is recovered from a backup could then be refused for ever.

## What is left

- A handoff is bounded in slots and not in bytes. Each takes a round of the controller, at least 200 ms, and a node has four at a time. So a split into hundreds of groups on one cell takes minutes.
  A split of 60 groups into 4,096 on three busy nodes founded them all, but had moved only 270 of 16,144 slots when it was stopped after 45 s.
- An order is never withdrawn. [rebalancing.md](rebalancing.md) says when groups split unasked, and [merging.md](merging.md) when they merge.
