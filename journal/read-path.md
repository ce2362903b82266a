# Reads: ask a majority, or hold a lease

## The problem

A leader that was paused or cut off does not know that it has been replaced. If it answers a read from memory, a seat is
sold twice. It must either ask, or trust clocks.

## Asking

The Raft library has a way to ask, but it sends eight messages for each call, and a group sees only two reads a millisecond
at the peak. So we wrote our own (`internal/replica/read.go`): a few bytes that ride in the frame that each peer gets
anyway, one round a turn for all of a group's reads, and all groups in one frame.

The usual order is to confirm first and then read. We read first, and hold the answer until a later round confirms the term.
That is as safe, and it keeps a pipeline in order for free: a write that follows the read on its connection cannot show in it.
A read that follows an unanswered write on its connection and slot takes that write's view: see [effects.md](effects.md).

Our first idea for that last case was to send such reads through the log. On paper it failed: another client's write could
come between, and a later read on the same connection, answered at once, would then see an older value than the earlier one.

**What batching saves.** Commit c5a2901 gives each read a round and frames of its own. Three runs of each, alternately, of
`tappet bench --one-group --reads 1 --rate 100000 --seats 200000 --duration 5s`:

| | Reads a round | Answered a second | p99 | CPU a read |
|---|---|---|---|---|
| batched (82136a4) | 55 | 100,000 | 2.3, 2.3, 2.4 ms | 19 µs |
| not (c5a2901) | 1 | 31,000 to 34,000; the rest failed | never | 63 to 72 µs |

## A lease

The library's lease looks at no clock, so it cannot survive a pause; it serves as a planted bug. Ours
(`internal/replica/lease.go`) lasts 400 ms from the start of a round. A follower that confirms the round promises not to vote
for 1 s, also after every start, which leaves room for 500 ms of drift. A leader gives the lease up for good before it hands over.
It passes the simulator and torture, with a leader paused for 3 s and with that drift.

## The choice

The table is in [earlier-figures.md](earlier-figures.md#reads-a-majority-or-a-lease).

- A lease saves a read the round trip: a median of 1.3 ms against 38 ms when replicas are 30 ms apart. The p99 hardly moves
  there, because some reads still wait behind a write on their connection.
- It saves almost no CPU, 3 to 5%. We had expected more, but the question already shares its frame.
- It makes every crash cost a second, against 0.2 to 0.35 s, since followers must sit out their promise.
- It assumes something about clocks, and lets a cut-off leader answer (fresh) reads for 400 ms.

So asking is the default. The lease stays as `--leases`, for replicas that are far apart.
