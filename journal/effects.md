# The leader decides, and the log carries effects

## The problem

Every replica used to run every command. So each new command was a new log format, which an old node had to stop at; a script would
have run five times, and had to be deterministic; the wall clocks had to be in the log; and the two fifths of a rush's writes that change
nothing went to five disks with their values, and cost five lookups.

Now the leader runs a write once, against its state and an overlay of its uncommitted effects, and logs what changed. The rules are in
[spec/](../spec/README.md#effects), and each has a planted bug that a scenario in the simulator's `effects_test.go` catches.

## What a reply waits for

| Option | |
|---|---|
| The last entry of each key that it saw, and a round | Our first model. It needs an entry on every change, and queues that are in no order. Worse, a refusal could be sent elsewhere while the write behind it on its connection commits, and its client would then resend it out of order |
| **Every entry before it; then a round, or any later entry of its term** | One queue, in the order decided. A refusal may wait for a commit that it did not need, but never longer than when it was logged. Chosen |

A read behind an unanswered write goes the same way. It used to wait for the commit and then for a round. Now the two overlap, and in the same turn as
the write it needs no round at all.

A reply finds its entry by the stamp: no two entries share one. So the entry has no serial numbers, and the overlay drops what is stamped no later than the state.

At first every token was recorded, refused or not, as it is in the numbers below. A mark for "first attempt" spares those records, but alone it narrows a promise:
a copy of a refused attempt could take the seat. So the front lets a marked attempt in only once. A ticket keeps it to one connection, and there its token must be later than the last.
The first version had only the ticket, and marked resends too while no attempt was in doubt. An independent review found that each let a copy run.

Torture's late deliveries are given up rather than resent, so it is the simulator that has a first attempt arrive after its resend.

## Two traps that the model does not have

- **Records go by committed time.** By the leader's own time a record can have expired while the span that takes its place is still open, as that closes
  only when a stamp is applied. A copy of the token would then run again.
- **A record goes before its write's effects.** It may refer to the value that the key had, so that `GETDEL` of 1 MiB logs no copy.

Towards the limit on data, the overlay counts for what it will add to the state. We first counted its own memory, and a restore that just fitted was refused.

The overlay does not follow a restore's state or a count of keys. Commands about the whole group wait until it is empty, and the next waits for them.

## Numbers

`tappet bench --duration 7s --warmup 1s --check=false`, and with `--rate 1000000`, three times each in turn on a 32-core virtual machine, with steal time
of 1.6% at most; runs with more are left out. These runs are too short to fill the retry window, and the host was a slow one: 1M was at its limit.

| | The peak: µs an operation | Write p99, ms | At 1M: answered a second | µs | A node's disk at 1M, MB |
|---|---|---|---|---|---|
| Commands in the log | 41.4, 43.5 | 9.0, 9.4 | 980,000, 991,000 | 9.8, 10.1 | 573, 577 |
| **Effects** | 39.4, 40.1, 42.6 | 7.3, 9.3, 9.7 | 870,000, 959,000, 961,000 | 9.2, 9.2, 10.1 | 413 to 429 |
| Effects, overlapping a run's misses | 40.2, 42.7, 43.8 | 7.9, 11.0, 11.3 | 928,000, 991,000 | 9.0, 9.4 | 417, 429 |
| That, applied in the turn | 38.7, 38.8 | 10.1, 11.8 | 732,000, 744,000, 817,000 | 8.6, 9.5, 9.6 | 390 to 399 |

We had hoped for more. With every token recorded, there are as many entries as before. Followers are spared the lookups of refused writes, but
the leader now visits a key twice, and it is the leader's loop that limits a node.

- **Applying aside stays.** It costs about 3 µs at the peak, and carries a fifth more at 1M. The rival is "engine: followers apply in the turn".
- **Overlapping the misses does not.** In "kv: the cache misses of a follower's run overlap", a run's keys take each step of a lookup together. A profile
  showed followers' applying fall from 11.1% of the CPU to 9.0%, but no run was better for it. What is left is spread over sweeping, copying pages and moving entries.
- **The overlay was two Go maps** in those runs. A chained table over the queue of changes needs no deletes, and its bytes share allocations. That took a write from
  1,060 to 1,180 ns and four allocations to 500 to 520 ns and none (`go test ./internal/core/kv -run '^$' -bench Overlay`, on a busy machine).

With that, and with direct writes of the log on both sides, three runs of 10 s each, alternately, with steal time of 1.3% at most:

| | The peak: µs an operation | Write p99, ms | At 1M: µs | Write p99, ms | A node's disk at 1M, MB |
|---|---|---|---|---|---|
| Commands in the log | 29.9, 30.4, 32.3 | 6.6, 7.1, 9.9 | 8.8, 9.0, 9.7 | 75, 221, 1,712 | 652 to 699 |
| Effects | 29.6, 30.0, 30.8 | 6.2, 6.7, 7.3 | 8.2, 8.3, 8.3 | 46, 85, 166 | 495 to 502 |

So the peak is no faster, 1M costs 8% less, and the log is shorter. The state is still a fifth of the CPU.

## Keys in order of slot

A rank is now the slot and 34 bits of hash, so a slot's keys lie together and are still spread evenly among themselves. We expected pages that straddle slots to spoil
the guess of where a key is. With 2M keys (`go test ./internal/core/kv -run '^$' -bench Booking`, once each, on a busy machine) lookups show no trend, and applying may be a tenth slower:

| Keys to a tag | 1 | 64 | 1,000 | All |
|---|---|---|---|---|
| A lookup by hash alone, ns | 980 | 1,060 | 870 | 1,120 |
| By slot and hash | 930 | 1,040 | 1,100 | 1,030 |
| Applying an entry, by hash alone | 1,420 | 1,500 | 1,340 | 1,540 |
| By slot and hash | 1,640 | 1,530 | 1,590 | 1,690 |

Earlier snapshots' records name no slot. Only backups have them, and a restore never carried records, so their tokens are read as spent.

## The audit

The simulator used to find each client's op in the log. An effect does not say whose it is, and to count look-alikes would have been weaker. So a request says at which
term and stamp it was decided, and the audit works out for itself, in the log's order, what it must have logged there. Any other effect fails the run.
