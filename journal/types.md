# Hashes, sets, sorted sets and lists

**The problem.** Users had to keep a Redis beside Tappet for anything but strings. Of 1,412 tests in Valkey's own suite, 149 passed.
`kv` offers [one ordered map of bytes](one-ordered-map.md) for each key, and this page is about what is built on it.

## Encodings

- **A member's name begins with four bytes of its hash.** Clients parse a scan's cursor as a number, so it cannot be the last member. A rank would
  skip members when earlier ones go. The hash was xxhash at first, but that can be run backwards to forge any number of members with one cursor.
  It is SipHash with a fixed key. A key of the slot or of the name would not survive a restore or a `RENAME`. The cost is that small hashes lose their order of insertion.
- **A list's positions are series of integers,** like the numbers of a book's sections. Plain indexes would make `LINSERT` move half the list.
  Numbers with gaps need renumbering, which could pass the limit on work at an arbitrary moment. Neither was built.
  The weakness of ours is that inserting always between the last two insertions makes a position longer each time.
- **`INCRBYFLOAT` uses `big.Float` with 64 bits,** which is x86's long double. With a float64, 0.1 and 0.2 would not make 0.3 as they do in Redis.

## The limit on work

A clock would be the obvious limit, but the core has none, and the simulator must replay. So commands count steps. All access to elements goes through
one type, which counts them. After a failure it shows an empty collection and ignores writes, so a command needs no check after each call,
and the same goes for wrong types and bad numbers. On a machine with a load of 75 to 180 on 32 cores, the batches of `BenchmarkTheMostWork` that change elements
took 76 to 119 ms to reach the limit. Reads took up to 236 ms, before writing a score was counted as two more steps.

The cost is that `ZREMRANGEBYSCORE` cannot remove half of a large set. If few elements stay, they are copied to a new collection instead.

**An effect that patches a string was considered, and not built.** It would keep `SETBIT` from logging a whole bitmap. But replies share stored strings,
so each patch would still copy up to 1 MiB, and a log of millions of patches would take minutes to replay. Today the log's size bounds that work.

## Comparing with Valkey

Random commands and transactions go to both servers. That found one serious mistake: `COPY` dropped a collection's expiry, and a restore would have too,
because the first element made the key again. It also found half a dozen differences in errors and nulls. We do not follow these oddities, and the test avoids them:

- Valkey's `LSET` takes an index near 2⁶³ for a small one, and its `BITFIELD` saturates a value near -2⁶³ upwards.
- Valkey refuses a repeated `IFEQ`, and leaves ties of `SORT BY … ALPHA` in no defined order.
- Redis's `SET … GET` replies with the old value even if the digest is malformed.

## Speed

One node with one group, beside Valkey 9.1.0 with `appendfsync always`. The load was `valkey-benchmark -n 150000 -c 8 -P 64`. The figures are the server's
CPU in µs for each command, Tappet's first, as the median of three runs. The machine's load was about 150, so only large differences mean anything.

| | 16 elements | A million elements |
|---|---|---|
| `GET`, for scale | 1.1 / 0.6 | |
| `HGET` | 1.8 / 0.7 | 3.1 / 1.3 |
| `HSET` | 4.5 / 2.1 | 8.5 / 3.0 |
| `SISMEMBER` | 1.8 / 0.8 | 3.2 / 1.6 |
| `SADD` | 1.9 / 0.8, all present | 8.7 / 2.7, growing from empty |
| `ZRANK` | 1.9 / 0.7 | 5.7 / 2.8 |
| `ZADD` | 11.3 / 2.6 | 23.9 / 9.3 |
| `LRANGE` of ten | 2.5 / 1.3 | 2.8 / 1.2 |
| `RPOPLPUSH` | 11.3 / 2.9 | 15.2 / 2.4 |

By `MEMORY USAGE`, a 12-byte element takes 32 bytes in a hash (with a value as long), 19 in a set, 53 in a sorted set and 20 in a list. Valkey's take 49, 33, 71 and 14.
Ours leave out room to grow.

The worst ratio is the queue's. Its profile has no single peak: two thirds is the leader's draft, and a fifth is the linear search of leaves.
These are µs for `RPOPLPUSH` on 100,000 items in `BenchmarkCollections`, the least of 75 short runs:

| Step | µs | |
|---|---|---|
| At first | 5.2 | |
| `Put` and `Remove` no longer look the element up to report whether it was there | 4.7 | kept |
| Leaves of 64 elements, not 128 (commit 7a46b4f9) | 3.9 | dropped: 9-byte elements then take 1.57 times their size, and a test allows 1.5 |
| Leaves of 32 | 3.6 | dropped |

What remains is that each change is made three times at a leader: in the delta, in the committed tree, and in the delta again when it commits.
A command also looks its key up a dozen times. Next we would keep the key's place for the length of a command, and give leaves a table of offsets.
