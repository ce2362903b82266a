# When a hold ends

## The problem

A hold that ends early sells a seat twice. One that ends on one replica and not on another, or seat by seat within a
party, gives answers that no order of operations explains. And an on-sale makes very many holds end together, on the one
goroutine that serves everything.

## Which clock

Redis compares a wall-clock deadline with the local clock on each access. A step of that clock ends holds early, and a
new leader with a slower clock brings them back. We did not build that.

Here every log entry carries the leader's *log time*, which runs on its monotonic clock from the last stamp in the log.
A key is gone exactly when an applied entry's time has reached its expiry. A read never expires anything; it uses the
leader's clock only to make `PTTL` exact. `EXAT` and `PXAT` become a duration once, by the leader's wall clock.
Time stands still while there is no leader, so failures lengthen holds and never shorten them.

Expiries are whole milliseconds, rounded up. Nanoseconds would have been simpler, but overflow at 292 years, and Redis
accepts longer.

Turning `PXAT` into a length afresh each time made `PEXPIREAT k t GT` say 1 for an unchanged `t`: the two clocks' milliseconds begin
at different moments, so the sum wavered by one. Ignoring a difference of 1 ms would have refused `t + 1` as often. Instead the leader
keeps the lead of log time over Unix time, and changes it only when its clocks disagree by more than rounding could explain. After a change of
leader or a step of its clock, the same `t` really is another length, and `GT` and `LT` say so.

## Gone at once, freed slowly

Deleting every due key while applying the entry is the simple way, and a stall in proportion to their number. So being
gone is only a comparison, made on every access, which ends a party's keys at one instant for free. Memory comes back
later. Replicas may differ in how far that has got, so nothing that a client sees may depend on it: `DBSIZE` subtracts
what is not yet swept, and snapshots leave it out. The model test rebuilds one of two replicas from its snapshot at
random, and requires equal replies and digests.

To find what is due, we considered:

| Option | Why not, or why |
|---|---|
| A heap of keys, with stale entries left in | A hot key that is set 8,000 times a second with a TTL of a day would leave 691M entries behind |
| A heap of keys that know their place in it | Each move in the heap writes to a random record, and so would copy pages that a snapshot shares |
| **A heap of pages, by their soonest expiry** | No memory for each key, and nothing left behind. A sweep reads up to 128 entries in a row |

Each entry sweeps at most 8 pages. With 300,000 holds ending together, that is 5.6 µs an entry
(`go test ./internal/core/kv -run '^$' -bench Group/load`, `ns/Advance`). A fixed 8 is not enough, though: entries that each
bring 3,000 short holds outrun it (`TestSweepingKeepsUpWithLargeEntries` fails). So an entry may also sweep two pages
for each one that the last entry added.

## Ticks

When no write moves time on, the leader proposes an empty entry, which is replicated and synced like any other. A tick for each
expiry could double a group's entries, so ticks come at least 25 ms after the last entry. A busy group then needs none,
and a hold ends at most 25 ms late, plus the leader's timer and one commit. While any key has an expiry there is also a
tick every 500 ms, which bounds the time that a change of leader loses, and one before a hand-over [where that is cheap](bugs/124-hand-overs-and-holds.md). A group with no holds and no retry records is silent.
