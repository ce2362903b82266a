# Following the bottleneck

All figures are the peak, from `tappet bench --duration 10s` to `20s` with five nodes and the generator on one virtual
machine of 32 cores, unless said otherwise. Each is a single run, made to choose the next step; the ones that count, with
repeats, are in [docs/performance.md](../docs/performance.md). CPU is for one operation over all five nodes. Shares come
from `perf record -g` on the nodes. Redis Cluster beside us took 29 to 30 µs, with a write p99 of 9.2 to 10.6 ms.

## 1. Waking threads (68 µs, p99 42 ms)

We expected the Raft library's allocations to be on top. They were not. Go's scheduler took 30% of the CPU, and two kernel
functions that switch and wake threads took a third between them; the loop that does the work took 34%. Each frame woke a
reader, which woke the loop, which woke four writers, and on a virtual machine every wake-up is a trip to the host.

| Tried | CPU | p50 | p99 |
|---|---|---|---|
| [the baseline](baseline.md), with a few commits more | 68 µs | 7.5 ms | 42 ms |
| no appends that only announce a commit; the loop writes to peers itself | 67 µs | 4.6 ms | 25 ms |
| and a turn at most every 500 µs | 52 µs | 5.5 ms | 19 ms |
| and every 1 ms instead | 43 µs | 9.5 ms | 18 ms |
| one thread for everything (`GOMAXPROCS=1`) | 23 µs | 17 ms | 43 ms |

The last row was useless as it stood, since every sync stalled everything. But it showed what the wake-ups cost. So we
stopped tuning goroutines and removed them (commit 9a85511): the loop now owns its peers' sockets, and reads them all when it
wakes (`internal/net/poll`). Go's own poller sees those sockets only while the loop is asleep with nothing to do.

| With the loop polling | CPU | p50 | p99 |
|---|---|---|---|
| no rest between turns | 57 µs | 3.2 ms | 20 ms |
| 250 µs turns | 45 µs | 4.0 ms | 14 ms |
| 500 µs turns, resting on a `timerfd` | 39 µs | 5.1 ms | 15 ms |
| 500 µs turns, resting in a system call | 40 µs | 4.5 ms | 11 ms |

We kept the last. It goes against our first rule, "batch what has arrived, never on a timer". That rule gives the best
median, but the cores were then busy with tiny turns, and the tail was no better. The rest is in proportion to what a turn
takes, so a lightly loaded node still answers at once.

## 2. The tail: wrong guesses

The p99 stayed near three times the median. We tried what we suspected:

| Guess | Test | Result |
|---|---|---|
| the disk | data on a memory file system | p99 19 ms against 25: not the main cause |
| page faults | transparent huge pages | a twentieth of the faults and 6% less CPU, but the p99 was no better |
| garbage collection | `GOGC` 25 and 200 | no change beyond noise |
| BBR's pacing | CUBIC | better once, worse once |
| one rare, slow step | a profile of slow turns alone | the same profile as fast turns |

The last was the answer. Nothing special happens in a slow turn. A write passes through four turns on two nodes, replies
leave a connection in order, and the loop was 60% busy; so whenever the host ran it slower for a moment, queues formed. The
remedy was less work in the loop.

## 3. The Raft library, for followers (34 to 30 µs on a second machine)

With 60 groups an entry holds barely more than one write, and the library makes some six messages for each on a
follower. We cannot make entries larger without making writes wait. Instead a follower stores a plain append and acknowledges
it itself, and shows the library 16 at a time (2b6d422, `internal/replica/follow.go`). The peak's p99 came to 9.5 ms.

This saving and the dropped commit announcements each had a price that only other tests showed: a stall in hand-overs
([elections.md](elections.md)), and a wider window for an old bug in moves ([bugs.md](bugs.md)).

## 4. Cache misses in the state (500,000 a second: p99 46 ms)

At 500,000 a second the loop was 80% busy, half of it in lookups that miss the cache.

- **Fetching ahead.** Walking 32 lookups one link at a time lets their misses overlap. At the peak, applying fell from
  14.9% of the CPU to 13.5%. Not worth a second copy of the lookup; dropped.
- **Applying aside.** Four fifths of what a node applies is as a follower, and nobody waits for it. That now runs on a
  second thread (dd33996; the commit before it is the design without). The p99 at 500,000 fell to 27 to 37 ms, on a noisier
  host. It costs about 3 µs an operation at the peak, and does little for the p99 there. We kept it for the capacity.

## 5. A new data path (41 to 28 µs)

[Effects](effects.md), direct writes of the log and [one loop](loop.md) have their own pages. Beside them, consensus now asks the library for work only
after giving it some, decodes entries without allocating, and shows the library a follower's appends 64 at a time (44feaf0). In
`go test ./internal/core/engine -run '^$' -bench Cell` that took an operation from about 7.1 to 6.0 µs, on a noisy machine, and from 40 allocations to 33.
The leader's side of the library is some 40% of what remains there. Deciding commits ourselves would save much of it, and was rejected: that is the part that we keep the library for.

We expected the p99 to fall with the median, which the loop took from 3.8 to 2.6 ms. It fell only from about 10 ms to 7. Not yet tried: several engines a node,
and the Go client's pause to gather a batch. The generator's own lateness, 0.8 to 1.25 ms at the p99, is in every figure.

## What was left before that

A third of the remaining CPU is system calls and wake-ups, a fifth is the state, and the leader's side of the Raft library is
most of the rest. The median write takes four turns and a sync. The next real gain would be a design with fewer turns on that
path, or several loops a node, which we expect to trade CPU for waits.
