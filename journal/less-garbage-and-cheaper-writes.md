# Less garbage, and cheaper writes

**The problem.** A collection stalls a node for 10 to 30 ms, and a node made about 20 MB of garbage a second under the main job. Scripts and applying were 15% of all CPU, and far more at the leader of a popular train.

**The result.** A node makes about 12 MB a second where it made 21, and a collection has a fifth less to mark. A script, with two replicas' applying and one read, takes 13% fewer instructions.
**We could not show a gain in the CPU or the latency of a whole node,** nor on one train, since the host's noise is larger than the gain. All figures are from a virtual EPYC that others shared.

## Garbage

These are MB in 5 s over five nodes, from Go's heap profiles under `tappet bench backend --cores-per-node 4 --groups 60 --move-every 2s --connections 5000`. Each column is one run.
The first answered 113,000 requests a second with 2.2% steal time, and the last 100,000 with 9.5%. So up to a ninth of a row that goes with requests is only the lower rate.

| | Before | After | What changed |
|---|--:|--:|---|
| All | 532 | 294 | |
| The Raft library, and our calls of it | about 135 | about 90 | A leader stays [steady](steady.md) from one heartbeat to the next, and not just between ticks. In a run with all the other changes this row was about 135 still. |
| Buffers of checkpoints | 61 | under 3 | They come from a pool. |
| Leaves of trees | 50 | 26 | A leaf grows by a sixteenth. With an eighth, Go's rounding often passed the quarter at which the next removal copies it again. |
| A follower's lists of entries to apply | 34 | 7 | One is reused, and one is on the stack. |
| The overlay's deltas | 25 | under 3 | They are reused. |
| Other buffers that a group had shed | about 60 | about 20 | A group shed them in every tick without a write, and twice a second besides. One with work in a fifth of its ticks now keeps them for 5 s. |
| `crypto/tls`, which makes an object for each record that it reads | 23 | 20 | Nothing. |
| The engine's `Status` | 20 | 21 | Nothing. |

Other scripts than ours made more. With `HLEN`, `SCARD` or `ZCARD` after a write, a script made 16 objects to put the uncommitted changes in order. A field's deadline made 8, and `ZADD` 3. Those now make none, which `TestCommonScriptsMakeNoGarbage` requires.
A range of a sorted set still makes 3, a list or a stream 5, and `INCRBYFLOAT` 18.

**Marking.** A busy node keeps about 180,000 entries of its logs, and each had a pointer to its data. They now have a number and an offset. On one core, a collection of 60 such logs took 5.5 ms, and now takes 0.7, at the best of seven.
A node's whole collection took 25 to 45 ms of CPU with 1,000 connections. The states of 4,000 trains take 5.3 ms, and we did not change that.

## Scripts and applying

`BenchmarkRush`, in `internal/script`, runs scripts on a leader, commits them there, applies them on a follower, and reads. It has our booking scripts, and others with sets, sorted sets, expiry and `cjson`.
These are thousands of instructions for all of that on one train, by [the method used for scripts](scripts.md#each-step). Each row adds to the one above.

| | Ours | The others |
|---|--:|--:|
| Before | 90.2 | 84.9 |
| The first changes against garbage | 90.1 | 85.0 |
| All the edits of one collection in a window of 128 effects are applied as one run | 82.5 | 77.2 |
| A busy key is searched for once for each commit, a member is hashed once, and leaves and effects are read more tightly | 78.1 | 73.4 |
| A few changes are put in order one at a time, and a small state keeps a window of 64 | 78.5 | 74.0 |

The times are too noisy to say much. These are µs in three runs of each build, in turn.

| | Running, before | After | A follower's applying, before | After |
|---|---|---|---|---|
| Ours, one train | 5.9, 7.7, 7.2 | 6.4, 7.3, 8.4 | 1.56, 1.91, 2.11 | 1.22, 1.53, 1.41 |
| Ours, 1,000 trains | 8.5, 9.5, 10.0 | 7.7, 8.7, 11.0 | 2.48, 2.66, 2.96 | 1.87, 2.44, 2.73 |
| The others, one train | 5.8, 6.0, 8.4 | 4.8, 7.2, 7.1 | 1.44, 1.41, 1.81 | 0.92, 1.59, 1.31 |
| The others, 1,000 trains | 6.7, 7.2, 8.8 | 6.2, 7.1, 8.2 | 2.03, 2.18, 2.52 | 1.98, 2.11, 2.47 |

So applying is about a quarter quicker on one train, and less on many. **A script's own gain does not show in its time,** and a small read did not change.

## On real processes

The main job ran at 100,000 a second on 3,000 connections, with each build in turn. Tests shared the generator's cores in the first pair, and it sent 18 to 101 ms late in all four, so their latencies say nothing.

| | Before | After | Before | After |
|---|--:|--:|--:|--:|
| Steal time | 6.2% | 4.3% | 1.4% | 3.0% |
| µs of CPU a request | 77.8 | 75.7 | 66.0 | 69.8 |
| Samples in deciding writes | 673 | 785 | 656 | 597 |
| In applying | 854 | 927 | 738 | 611 |
| In Go's allocator | 403 | 309 | 320 | 253 |

One train was offered 200,000 a second, with `--nodes 3 --cores-per-node 4 --groups 60 --trains 1 --connections 3000`, for 3 or 4 s. **The new build did worse in each of these three pairs.**

| | Before | After | Before | After | Before | After |
|---|--:|--:|--:|--:|--:|--:|
| Answered a second | 198,000 | 153,000 | 186,000 | 172,000 | 200,000 | 200,000 |
| Write p99, ms | 97 | 1,319 | 356 | 610 | 9.4 | 30 |
| Writes that changed something | 56% | 7% | 17% | 16% | 81% | 75% |
| The generator's µs a request, which shows the host's speed | 19.2 | 20.4 | 21.0 | 21.9 | 17.3 | 17.0 |
| Steal time | 1.0% | 0.6% | 3.8% | 5.1% | 1.5% | 0.3% |

That rate is at the edge: once a backlog forms, holds pile up, the train sells out, and the run does not recover. The results follow the host's speed, but three pairs cannot rule out a loss, and we had no time to trace one.
In one more pair, at 150,000, the new build had a write p99 of 7.5 ms with 2.1% steal time, and the old one 226 ms with 10.3%. An earlier run of the old one had 19 ms with 1.1%.

## What we left out

None of these was built.

- **Merging a turn's edits in the leader's entry.** The simulator's audit works out each request's effects in the log, and a run at each replica gets most of the gain without a new rule.
- **Reusing the leaves of trees.** A small collection's leaf lies in a buffer or a page that the tree does not own, so a mistake would corrupt data, for a tenth of the garbage.
- **Remembering the slot of a script's tag,** which would save about 2% of a script's instructions.

**Our wrong guess** was that a script's commands repeat much work. They do search for a key several times, but all such repeats came to about a tenth of a script's instructions.

## What it cost

Every simulated seed plays differently. That showed [a bug that lost writes in a switch of sites](bugs/3540-a-switch-left-out-a-new-group.md), and one planted bug needed more seeds to be caught.
A busy group keeps the buffers of a burst for up to 5 s and not 1, and for half a second after its last request.

## What stands in the way

- **A third of the garbage that is left is the Raft library's.** Each heartbeat still goes through it, at the leader and at four followers. So it goes with the number of busy groups, and not with requests.
- **Less garbage need not mean fewer collections.** A node gives garbage room for 48 s only while it makes over 64 MiB in 12 s. Below about 5 MB a second it would collect every 12 s.
- **A script has no peak.** Apart from stepping through leaves, at 6%, no function has 4% of the benchmark's instructions.
- **One train is not limited by its commands alone.** In a profile of the old build at 150,000 a second, the engine's thread of its leader spent about 26% of its time in scripts, 8% in reads and 8% in applying.
