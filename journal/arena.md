# Keys in pages outside Go's heap

## The problem

A node had to be given three times its data, so keys and values could fill about a quarter of a machine. A ticket of 116 bytes took 163, and 250 million of them did not fit in 64 GiB.
The collector visited every page, and every page that changed during a snapshot became garbage.

## The design

- **Each state owns an arena** (`base/arena`), so groups that run side by side share no lock. It cuts slabs of 128 KiB into blocks of one size each, up to 16 KiB. Slabs come from a supply for the process, by one atomic operation.
- **A page is one block:** its cells, and then its records. A cell has shrunk from 16 bytes to 6, and an expiry is in the record, if there is one. A small collection is a record like any other.
- **Blocks move.** After an `Apply`, the arena may empty one slab into the vacant places of others. A group with nothing to apply is tidied from the engine's tick. Nothing moves while the state has a reader.
- **A reader pins an epoch.** A block that is older than the newest pin is copied before it changes, and the old one is freed once no pin can see it. `End` is one atomic operation, on any goroutine.
- **The first 128 KiB of each size of block stay on Go's heap.** At first that rule was for the arena's first 512 KiB. But then a group of 600 KiB could hold a slab for each of dozens of sizes.
- Values and collections over 1 KiB, and retry records, are still on the heap. So is a header of 96 bytes for each page.

We rejected these by reasoning alone.

| Option | Why not |
|---|---|
| One allocator for the process, with no moves | It needs a lock or a hard lock-free design, and cannot give back what deletes leave sparse. |
| Blocks of one size, with records spread over eight neighbours | Nothing fragments, but each insert would move about 30 records. |
| Filling each hole at once with the last block, as the prototype did | Any free could then move another page in the middle of an `Apply`, and a frozen page cannot move. |
| Storing a page's common prefix once | It saves about 5% for tickets. But a key would no longer be a slice of its page, and every reader would have to build it. |
| Cells of 4 bytes | They save 2%. A split would have to hash every key again, and a tie would need the key's full rank. |

**A slot is not ordered by tag.** Only the shared prefix and eviction gain from that, and the targets are met without the first. So the order of keys, SCAN's cursors and the snapshot's format are as in 1.1.0, and nothing needs a migration.
It can be added at a later format level, as a new kind of `Seed` that gives one slot ranks of 64 bits with the tag's hash on top. `seed` already rebuilds a slot that has keys, though a large one would need that in steps.
Cursors must then be widened. A cell's offset has a spare bit, which checkpoints of changes can use to mark a record.

## Safety

- **The build tag `checked`** fills freed blocks with `0xdb`, and moves a page at every change. After every `Apply` it checks and moves all pages of a state that has up to 64. CI runs the simulator and the tests of `kv`, `command`, `group`, `handoff`, backups and replays with it.
  It found no stale pointer in those. To see that it can, we had `Reply.Value` share a small value, and the simulator's third seed read `"\xdb\xdb\xdb"`.
- **What keeps bytes of a page.** Replies and the overlay copy them, and scripts read replies. `edit` and `share` copy a small collection before `tree.Unpack`. A feed's edits last only for their draft, and a sliced request is interrupted before an `Apply`.
  `Overlay.Trim` forgets the recent key and the crowds, so `Group.Tidy` calls it too. `seed` read pages after it had dropped them, and now copies. A restore's batches point into their state, which is closed after they are sent.
- **Leaks.** After every simulated run, all engines are closed, and no state that they were seen with may be open or frozen. A planted bug shows that this can fail.
- A frozen state that is dropped is ended by the collector, since a reply can be lost on its way. A state is not: a slice of a page does not keep it alive, and a leak is better than a wrong answer.
- **An effect that lacks its key** stops only the checked build. We first meant to panic in production too. But if the fault is the leader's, such as one flipped bit in an expiry, all four sound followers would stop, at every start, with all their other groups.
  So it is applied as 1.1.0 applies it, which also keeps every earlier log readable, and the node logs an error. The simulator fails on that.
- The model test found the one bug of the new pages: a record with an empty key and value took a gap with 16 bytes of padding, which its four bits cannot hold.

## The bound

This default [was lowered](the-default-limit-on-memory.md) for a while, until frozen states had [a budget](spilling.md). A node may still take three times its limit where the machine has that. Where it has not, it needs an eighth more than the limit and 2.5 GiB, and the default limit follows from that: 49 GiB of 64.
A ticket counts 127 bytes, so that is **70% of the machine in keys and values, by arithmetic. We have not run a node of that size.** Smaller machines get less: 60% of 16 GiB.

The price is the disk. A start holds the log since each group's snapshot, so a node that is nearly full takes checkpoints more often, and may write eight times its log. [Checkpoints of changes](checkpoints.md) have since ended that.
The tails of the logs shrink with the spare memory too. A snapshot is received to the disk and then loaded, and states of up to 1 GiB in all are replaced at once. [B30](bugs/30-a-full-follower.md) stays open.

## Figures

All but the first table are from four cores of a busy virtual machine, which the load shared.

`tappet bench --driver lean --groups 20 --cores-per-node 4 --seats 10000000 --rate 600000 --skew 0.7 --duration 15s --check=false`, in turns on a quiet machine with 32 cores. Answers were not checked in these runs.

| | Before (`1b22cd3e`) | After (`5a3057b2`) |
|---|---|---|
| CPU for a request on all five nodes, µs | 9.7, 10.2, 10.0 | 9.5, 9.5, 9.4 |
| Write p99, ms | 20.1, 15.6, 23.0 | 12.0, 8.5, 10.0 |
| The most that a node held, MB | 2,381, 2,420, 2,379 | 2,227, 2,215, 2,236 |

We had hoped for 4 to 6 µs from the collector, and got 0.5. The log's entries and the messages still make garbage.

`go test ./internal/core/kv -run '^$' -bench Apply -benchtime 6000x`, and `Get` with `20000x`. These are medians of three, whose runs differ by up to 45%. Only the arena has huge pages here, which flatters it.

| Before → after | Apply, ns | Get, ns | Bytes a seat, loaded |
|---|---|---|---|
| Zipf | 412 → 386 | 331 → 255 | 126 → 104 |
| Tokens | 479 → 489 | | |
| Even | 355 → 393 | 331 → 263 | 126 → 104 |
| Ragged | 553 → 524 | 273 → 280 | 163 → 160 |
| One slot | 454 → 525 | 373 → 342 | 127 → 105 |

Applying is no quicker. Tight pages are copied more often as they grow, and a bulk load took 4.2 µs of CPU a key against 3.5, in one run of each. A write's garbage fell from 62 bytes to 1.
A profile showed three cache misses, in the schedule's comparisons, in rescheduling after each removal, and in gaps that were too small. Together they were about a tenth of its samples. We removed them at once, and did not time each.

**Bytes for a ticket,** with 5 million loaded through one node. Its key has 20 bytes. As a string it has 96 more, and as a hash it has five fields with 95 bytes of names and values.

| | Before: heap after a restart | Now: arena after a restart | Valkey 9.1: `used_memory` |
|---|---|---|---|
| String | 204 | 133 | 167 |
| Hash | 254 | 163 | 183 |

The first column includes the node's other heap, which is now 44 and 51 bytes a ticket beside the arena. A pattern that suits Valkey's allocator, with a value of 88 bytes, takes 142 there.
**At this size the whole process is larger than Valkey's:** 277 and 347 resident bytes a ticket after the restart, against 169 and 188. Just after loading it was 366 and 401, which is more than the 326 and 378 of before.
The logs' tails and the room for garbage take 0.7 to 1.5 GB whatever the data. We then made the node keep less of the arena ready, and did not repeat these runs. Resident memory is below Valkey's only from about 40 million tickets on, by estimate.

`BenchmarkTickets` with `-tickets 250000000` holds 135 bytes a ticket, or 33.8 GB, with the pages' headers. A collection then took 244 ms, and freezing one group of 50 took 5.5 ms.

**One node with 60 million tickets,** which was the most that our disk had room for. Its limit was 7,400 MiB, which they fill to 98%, and `GOMEMLIMIT` was the 10,880 MiB that such a node needs.

| | Peak resident, MiB | |
|---|--:|---|
| Loading | 9,209 | 130 s |
| 50,000 writes a second to even keys, with snapshots | 9,209 | The p99 of a pipeline of 50 was 6.4 ms. |
| The same, in the first 40 s of a backup | 9,659 | The backup took 60 s, and the p99 was 19.9 ms. |
| A restart after `kill -9` | 10,420 | 17 s. A million random keys were then read, and all were right. |

One of three nodes with 12 million tickets was wiped, and had them all again in 6 s, under 20,000 writes a second. It peaked at 2,053 MiB, and its peers at 3,057. By those slopes, 250 million would restart in about 70 s and be rebuilt in about two minutes.

## A test that changed

With smaller sizes, the simulator's runs play out differently, and a planted bug in the handoff of awaited replies was no longer caught. The scenario's random handoffs often left the shop in the group that still had its records.
It now goes on until the shop is elsewhere. The bug was caught in 8 of 16 runs before, and in all 16 now.
