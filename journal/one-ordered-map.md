# kv.Tx, and one ordered map for every collection

**The problem.** The store had only strings. Hashes, sets, sorted sets and lists each seemed to need their own effects in the log, their own
snapshot format, and their own view of a leader's uncommitted writes. A rank among a million members had to be logarithmic, and deleting them had to stall nothing.

## Three ways to store a collection

These were prototypes, measured twice each during a model's review of the code, before this work. The sorted set has a million members.

| | Elements as keys of the table | Typed objects (tidwall/btree) | A packed, counted B+tree |
|---|--:|--:|--:|
| Bytes for each member | 173 | 94 | **51** |
| CPU of one garbage collection, ms | 10 to 11 | 208 to 267 | 12 to 26 |
| `ZRANK`, µs | 9 to 12, and linear in the size | 10 to 12 | **2.6 to 3.6** |
| Bytes for each field, in 250,000 hashes of 8 | 91 | 72 | **33** |

We chose the tree. Elements as keys would also have needed versions and a sweeper for `DEL`. A small collection is one leaf that is stored as
the key's value, and a larger one hangs on a pointer. `kv` knows only "put this element" and "remove this element", so types are [encodings](types.md).

## The leader's view

A command sees one slot through a `kv.Tx`, which is either what is committed or the leader's draft. For a draft there were two options.
A private copy of the tree is simpler, but a `ZADD` on it took 13 to 21 µs and left 10 kB of garbage. A delta took 11 to 17 µs and left 14 bytes.
So the view is the committed tree, less a small tree of hidden names, plus a small tree of added ones. A rank is the same sum.

**A mistake that only a benchmark showed.** The first merged walk stepped over hidden elements one at a time. Every test against the model passed.
But a busy queue has all its uncommitted pops at its head, so each pop passed over all of them. `BenchmarkTheMostWork` took 7.7 s for one
transaction of `LPOP`s, and 3.1 s for `ZPOPMIN`s, where an election takes 0.6 s. The walk now finds the end of a run by bisection, and tries
both ends first. The two took 76 ms and 93 ms. A lower limit on changes came in the same step, and explains at most a factor of about two.

Those searches are work that a command cannot see, so a draft counts them (`Tx.Probes`), and they go towards the request's limit.

**There is no effect that deletes a range.** A sorted set's two indexes cannot share one range, so the leader would visit each element anyway.
