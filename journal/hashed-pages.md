# Making a write cheap to apply

Pages have since left Go's heap, and their cells have shrunk: see [arena.md](arena.md).

## The problem

Every node applies every write, so at 2.5M requests a second each applies about 500,000. A profile of `cd4e996` put finding and applying at 1,310 ns
for each operation, which is one lookup and one applied write. The roofline is about 155 ns, and a prototype with a flat table off the heap took 350.
A node also held 305 to 390 bytes for a seat of about 85, and the target is 200.

## The measure

`go test ./internal/core/kv -run '^$' -bench 'Apply|Get' -benchtime 8000x` plays turns of 500 writes: holds, sales and releases, with expiry, and with a
`Freeze` as often as checkpoints would. *Zipf* is 2M seats of 64 bytes, 512 to a tag, in 10 groups. *Tokens* adds a retry record to each write, and *even* draws seats
evenly. *Ragged* is 1.3M values of 0 to 199 bytes, 77 to a tag, in 60 groups. *One slot* has 3M seats. Nothing was tuned to the last three.
The benchmark is harsher than the profile: the old code takes 1,860 ns for a lookup and a write in it.

These are medians of three alternating runs on a quiet virtual machine (Zen 3), with six benchmarks side by side and no huge pages. The runs differ by up to 50%.
Before is `5cbe17cd`, and after is `09c7a073`.

| Before → after | Apply, ns | Get, ns | Heap for a seat, bytes: loaded | after 4M writes |
|---|---|---|---|---|
| Zipf | 1,166 → 499 | 695 → 357 | 164 → 126 | 128 → 126 |
| Tokens | 1,617 → 692 | 718 → 404 | 164 → 126 | 322 → 248 |
| Even | 1,336 → 539 | 712 → 442 | 164 → 126 | 102 → **117** |
| Ragged | 1,137 → 667 | 787 → 409 | 207 → 163 | 167 → **175** |
| One slot | 969 → 612 | 608 → 420 | 169 → 127 | 171 → 128 |

Two got worse. Those writes delete many seats, and a frozen page is now copied with its gaps, where it used to be repacked.

| In the same runs | Before | After |
|---|---|---|
| A retry record: heap; time to apply (tokens less Zipf) | 97 bytes; 450 ns | 61 bytes; 190 ns |
| A leader's draft of a write with a token; its garbage | 775 ns; 130 bytes | 543 ns; none |
| Freezing, saving and loading, for each seat | 1.8, 77 and 404 ns | 1.3, 74 and 239 ns |
| A stamp after 300,000 holds expire at once: median; the longest of each run | 42 µs; 0.9 to 7.1 ms | 49 µs; 0.4 to 0.5 ms |

## Each step

These are single runs of Zipf on a machine that was far overloaded, where one binary varies by 30%. Compare only within a row, and take less than that for noise.

| Change | Apply, ns | Get, ns | Kept |
|---|---|---|---|
| Hash a key once, and decode effects in place (`d59cc7f4`) | 1,185 → 871 | | yes |
| Writes and time earn sweeps, not stamps (`d566390d`) | 871 → 881; even 1,036 → 893 | | yes, since it bounds the cost of steady expiry |
| **Tuned sorted pages:** both of those, interpolation, and prefetch instructions (`6ed9051c`) | 1,230 → 1,232 | 887 → 684 | no |
| **Pages that are hash tables,** with gaps reused, in place of the tuned ones (`31333378`) | 1,232 → 614 | 684 → 521 | yes |
| Overlap the misses on the slot and its list of pages, 64 keys at a time | 614 → 525 | 521 → 403 | yes |
| Huge pages for the heap | 525 → 384 | 403 → 292 | yes, in package `node` |
| Prefetch a page before sweeping it, twice | 365, 278 → 354, 333 | | no |
| That, and short lists of pages inside the slot, twice | 365, 278 → 383, 280 | | no |
| **A flat table over a slab** (`260f5a64`), twice | 365, 278 → 153, 138 | | no |

The first and third rows disagree about what hashing once gains, so that is not proved.

## The choice

Tuning the search did nothing for writes. A new key still moved half of a page's entries, and a page was repacked whenever its end was reached.

A page is now a hash table that is also sorted: a key's home cell rises with its hash, and collisions stay in order. That keeps all that sorted pages gave.
SCAN and snapshots have one order on every replica, growth costs one page at a time, `Freeze` copies nothing, the collector takes memory back,
and chosen keys cost at most a pass over one page. A cell has 32 bits of the hash and the expiry, so a sweep reads no records.

The flat table is twice as quick, but it is a floor and not a store: it has no expiry, order, snapshots or growth. Sweeping and copying frozen pages
are 30% of the pages' profile, and it would have to pay for something like both. So it could save at most 100 to 170 ns of an operation's 5,000.
For that it would need incremental rehashing, a compactor, a way to flush a slot in constant time, and readers that say when they are done.

**We are not near the roofline.** With huge pages a lookup and a write take about 630 ns here, against 155. With all data in the cache they still took 410 on the loaded
machine, so most of what is left is instructions and not misses: a read is hashed and searched for twice, once to prefetch it, and values are copied through four calls.
We had guessed 90 ns for a write, by counting only the misses on the cell and the record, and by taking slots and pages' headers to be in the cache. They are not.

## Retry records

They never change and all live about equally long, so they are now appended to segments, each a sixteenth of the whole and with a hash index of its own.
Two designs were dropped on paper. The prototype's ring of small blocks reads back through all of them for a client whose clock is behind. Buckets by the token's time
let a client put every token in one. Segments go by arrival, so the worst lookup is one probe of each. The price is that a segment waits for its last record:
one client whose clock is 30 s ahead doubles the memory of its group's records.

A token still takes about 53 bytes of log, of which 28 are its fingerprint. A hash of 128 bits would save 11, and was not worth a weaker guard than [B6](bugs/06-token-fingerprint.md) chose.

## Resident memory

These are single runs of `tappet bench --driver lean --nodes 3 --groups 20 --rates 1.5e5`, with no tokens, on the overloaded machine. The live heap was 150 bytes a seat at both sizes.

| Seats | Room for garbage in a large heap | Resident bytes a seat |
|---|---|---|
| 30M | a quarter | 203 to 206 |
| 30M | an eighth, which is kept | **181** |
| 2M, in the first minute after loading them | | 450 to 490 |
| 2M, after four minutes | | 263, 267 and 352 |

At 30M seats a collection takes about 1 s of CPU, and with an eighth there is one in 20 s. **At 2M the target is missed,** because the room follows the rate of garbage,
and a bulk load takes it to 512 MiB. We did not find out why one node of the three stayed higher, nor what less room would cost at 2M requests a second.

## Snapshots

The policy of checkpoints is unchanged, on reading and not on a measurement. Spare snapshots are limited to 12 MiB a second, and the needed ones write half as much as the log. So above
24 MiB of log a second, which is about 1.4M operations, there are no spare ones to drop. At 150,000 a second they keep the log at about a quarter of its length, and a
cold start, which is bound by reading the disk, already takes up to 3.4 of its 5 s ([recovery.md](recovery.md)).

Loading now builds whole pages, with no search. Prefetching each page while saving was not measured alone, and saving costs what it did.

## What the tests found

The new table made some of the simulator's seeds play out differently. One of them then showed a fault in blocking commands: a woken request, with its new deadline,
hid an overdue one behind it in a queue, which was answered late. A queue now assumes no order of deadlines.

We tried 720 of 721 mutants of the table, the retry log and the tree, against only the tests of `kv`, `tree` and `handoff`. 93 survived, of which 10 are the tree's, where there had been 31.
Most cost only time. About twenty mattered, such as retiming a frozen page in place and a segment that outgrows its offsets. Those now have tests, but the mutants
were not run again, and the rest are not yet listed in `harmless.txt`.
