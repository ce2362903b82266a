# Cheaper writes to collections

**The problem.** Once scripts had [an engine of our own](lua-engine.md), most of a hold was its commands and the overlay, and each write is then applied on five replicas.
A `ZADD` of 500 members was known to take six to nine times as long as Valkey's. Nobody had timed the other families side by side.

All times on this page are from four cores of a machine with a load average of 50 to 180. Two runs of one build differed by up to two times, so trust the counts of instructions more.

## Where the time went

We profiled `tappet bench backend` on three nodes, with the filling of its trains. Running scripts was 9% of all samples, and applying their effects 8%.
**Our first wrong guess** was that the small reads matter, since they are four fifths of the requests. Their commands were 0.6%, and prefetching keys 0.5%, so we left them alone.
All searches of leaves came to 1.1%. They matter for large collections, and little for the backend.

`BenchmarkCommands`, in `internal/lab/e2e/queues`, now has 45 forms from every family, on 16 and on 100,000 elements. It reports a single node's CPU for each, beside Valkey 9.1 with `appendfsync always`.
Most forms cost 1.5 to 3 times what Valkey's do, and a `GET` is in that range too. The worst were `SCAN`, `SETBIT` on a long string, pushes and pops of many items, and the large `ZADD`.

## Each step

These are thousands of instructions for a call, from `valgrind --tool=cachegrind`, by [the method used for scripts](scripts.md#each-step). They include applying the effects once. Each row adds to the one above, and differences under 2% are noise.
The first two columns are from `BenchmarkShortScripts`. The others ran through the same leader on 10,000 elements, four to an entry, in a test that we did not keep.

| | Hold | Hold and release | `ZADD` of 500 | Push and pop 100 | `HMGET` of 100 |
|---|--:|--:|--:|--:|--:|
| Before | 122 | 222 | 22,565 | 3,252 | 366 |
| The overlay remembers its answer for the last key | 120 | 216 | 21,816 | 3,167 | 370 |
| A removal does not order the uncommitted changes | 120 | 206 | 21,818 | 3,154 | 362 |
| A delta may stay unordered up to 8,192 changes, not 256 | 120 | 206 | 10,848 | 3,165 | 366 |
| A walk forks the delta's trees once, not at every write | 120 | 206 | 10,850 | 2,993 | 361 |
| A leaf has five marks | 118 | 204 | 10,320 | 2,329 | 293 |
| A whole score is read as an integer | 118 | 204 | 9,294 | 2,328 | 296 |
| A delta gets its trees only when it is ordered | 118 | 203 | 9,272 | 2,324 | 292 |
| A node keeps the first eight bytes of its separator | not measured | not measured | 8,724 | 2,229 | 272 |

- **Removals.** A delta counts its uncommitted removals. If the committed elements outnumber those by two, the key cannot be about to go, and no order is needed. The large gain of the next row rests on this, since a `ZADD` that moves a member removes an element.
- **The bound** is on the work that writers can leave to the first command that asks for a rank, which we estimate at 5 ms. A deep pipeline of large writes to one key still passes it. We did not raise it to suit our benchmark.
- **Marks** are the offsets and ranks of five elements, in the leaf's node. An edit shifts them, and they are spread again after a split, or when an edit had to pass over a third of the leaf.
  A collection that is packed in a page has none. They and the separator's bytes make a node 104 bytes instead of 88. Neither is stored.
- **`SCAN`** checked at every call that the group serves each slot up to the end of its range. It now checks up to the slot at which the next call begins.
- We expected much more from remembering the key, which saves four searches for each field.

A mix like the backend's, with 4,000 trains and five states in one process, took 13.4 and 12.4 µs to run a script before, and 11.7 and 11.1 without the last step. Applying took 3.1 and 2.8 µs on each replica, and then 2.9 and 2.7.
So the main load gains about a tenth on the leader, and next to nothing on the followers. What is left of applying is flat: copying, the search of a page, and the search of a leaf.

## Beside Valkey

These are µs of the server's CPU for a form, in three runs with the old and the new build side by side. The figures of a node include its preparing of heap pages in the background.

```sh
go test ./internal/lab/e2e/queues -run '^$' -bench 'Commands/100000/(valkey|node)' -benchtime 400ms
```

| On 100,000 elements | Valkey | Before | After |
|---|---|---|---|
| `ZADD` of 500, to one set | 2,100, 2,096, 1,592 | 9,402, 7,039, 5,619 | 5,036, 3,529, 4,646 |
| `ZADD` of 500 to a new set, and `DEL` | 501, 491, 486 | 3,110, 3,373, 2,717 | 2,523, 1,800, 2,291 |
| `HSET` of 100 | 143, 126, 105 | 556, 455, 542 | 290, 289, 399 |
| `RPUSH` and `LPOP` of 100 | 50, 43, 50 | 629, 719, 693 | 394, 297, 405 |
| `SCAN 0 COUNT 100` | 11, 11, 8 | 915, 830, 833 | 531, 527, 523 |

On a set of 16 members, which that `ZADD` moves again and again, one run gave 338 for Valkey, 3,571 before and 2,449 after.

## A design that lost

Copying pages was a quarter of applying in the first profile. A small collection moves to the end of its page whenever it grows, and soon uses up the spare room.
Commit `56520a12` lets a record of 128 bytes or more grow or shrink where it is, by sliding the later ones. `03b96563` removes it again.

| µs to apply a script, in two runs | Moving | Sliding |
|---|---|---|
| While the trains fill | 3.06, 3.03 | 2.90, 2.76 |
| With holds and refunds | 2.93, 2.73 | 3.57, 2.97 |

**That was our second wrong guess.** The profile had included the filling, in which collections only grow. Afterwards most changes seem to fit a gap, and to slide half a page for each costs more than the rare copy.
We rejected room to grow inside each record without building it. The memory limit would not count that room, and a store full of middling hashes could pass its bound by an eighth.

## What remains

- **Each element is an effect,** and a member of a sorted set is two or three. Each goes through the overlay, the log and a tree. A list also keeps its uncommitted changes in order, so an item that is pushed and popped costs about twelve operations on trees. Closing those gaps needs effects that carry many elements, which is a new format.
- **`SETBIT` logs the whole string,** so on 12 kB it costs 45 times what Valkey's does. That too needs a new effect.
- **`SCAN` still checks every empty slot that it passes,** at about 45 ns each. The benchmark is its worst case, with one group and nearly all keys in one slot.
- The proxy was not timed, though the benchmark has it.
