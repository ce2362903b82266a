# Every family of commands beside Valkey

This follows [cheaper-collections.md](cheaper-collections.md), which left four large gaps. [request-path.md](request-path.md#the-worst-gaps-to-valkey) goes on from here, and traces `SCAN`.

## The four gaps

| Gap | Cause | Change | Its own gain |
|---|---|---|---|
| `SCAN` over unused slots, 50 times | It asked each slot of the run whether the group serves it. | It looks only at slots that have ever been used, unless a tenure is about to change. | 527 µs became 228. |
| `SETBIT` on 12 kB, 45 times | It logged the whole string. | From level 12, the effect `Splice` logs a part. So do `APPEND`, `SETRANGE` and `BITFIELD`. | It is now 9 times. A test logs under a thirtieth of the bytes. |
| Pushing and popping 100 items, 8 times | Each item cost about twelve operations on trees. | A list loses over 48 items as one range, where that took 4,096. | With the next row's sorting, 538 µs became 240. |
| `ZADD` of 500 members | Past 8,192 uncommitted changes, each was also put in two trees. To move a member counted the elements, which needs those trees too. | The trees are built from a sorted list, which halves their cost, so the bound is doubled. A move counts nothing. | 6,780 µs became 3,110 on a large set, and 1,670 became 1,440 on a new one. |

The last two rows are from a leader with no network that applied each entry one entry late, in a benchmark that we did not keep. They are the second of two alternating runs, since a neighbour spoiled the first. The first two compare the table below with the earlier page's, on another day.

**A splice logs at least a 64th of its string.** A stored string never changes, because replies and snapshots refer to it, so each replica still copies it. We first meant to log just the byte. But 64 MB of such effects on a string of 1 MiB would then take minutes to replay.
To change a fresh copy in place would cure that for `SETBIT`, but not for `APPEND`, and needs to know who else has the string. The one rule on the share is simpler.

**A wrong guess about `SCAN`.** We took the slots for the whole gap, and they were only over half. The proxy alone spends as much on it as the node, and the size of the data makes no difference.
So we suppose that the rest is the waking of threads, since a `SCAN` runs by itself while other commands of a pipeline share a turn. We have not traced that. A real scan needs each reply before its next call, so it is never pipelined.

## The table

These are µs of CPU for a form in a deep pipeline, from one run in which each of the six columns had three cores. Valkey 9.1 has `appendfsync always`, and the node is a cluster of one.
**The proxy's column is its own process only,** which comes on top of the node's work. In a form, `#` is a random number below the size.

```sh
go test ./internal/lab/e2e/queues -run '^$' -bench Commands -benchtime 300ms
```

| Form | Valkey, on 16 | Node | Proxy | Valkey, on 100,000 | Node | Proxy |
|---|--:|--:|--:|--:|--:|--:|
| `GET {k}:#` | 1.1 | 2.8 | 4.1 | 1.5 | 2.9 | 3.5 |
| `SET {k}:# value:#` | 2.7 | 4.2 | 4.4 | 2.9 | 4.4 | 3.8 |
| `SET {k}:# value:# EX 1000` | 3.6 | 4.5 | 4.3 | 4.3 | 4.9 | 4.1 |
| `INCR n:#` | 2.0 | 4.0 | 3.7 | 2.3 | 5.4 | 6.3 |
| `INCRBYFLOAT f:# 0.1` | 4.4 | 8.8 | 4.1 | 4.4 | 9.4 | 7.1 |
| `MGET ({k}:#)x100` | 38 | 62 | 66 | 67 | 85 | 74 |
| `MSET ({k}:# value:#)x100` | 102 | 116 | 70 | 162 | 176 | 81 |
| `SETRANGE {k}:# 2 xy` | 2.5 | 4.2 | 3.9 | 3.1 | 5.1 | 4.1 |
| `EXPIRE {k}:# 1000` | 2.5 | 4.0 | 3.8 | 3.6 | 5.2 | 3.8 |
| `EXISTS {k}:#` | 1.0 | 2.6 | 3.6 | 1.6 | 2.8 | 3.7 |
| `SCAN 0 COUNT 100` | 8.3 | 222 | 175 | 15.5 | 228 | 204 |
| `SETBIT b # 1` | 1.4 | 4.0 | 3.8 | 1.6 | 14.4 | 5.4 |
| `GETBIT b #` | 1.1 | 2.7 | 3.6 | 1.3 | 2.8 | 3.8 |
| `BITCOUNT b` | 1.0 | 2.6 | 3.4 | 1.7 | 13.0 | 4.6 |
| `HGET h field:#` | 1.5 | 3.3 | 3.9 | 1.8 | 3.7 | 3.9 |
| `HMGET h (field:#)x100` | 44 | 71 | 59 | 66 | 117 | 63 |
| `HSET h field:# value:#` | 3.2 | 5.2 | 4.9 | 3.8 | 6.8 | 4.7 |
| `HSET h (field:# value:#)x100` | 96 | 181 | 74 | 135 | 288 | 93 |
| `HINCRBY h2 field:# 1` | 3.5 | 5.0 | 4.8 | 3.6 | 5.8 | 3.9 |
| `HSET h new:# 1; HDEL h new:#` | 5.5 | 10.7 | 7.0 | 5.0 | 10.4 | 8.1 |
| `HSCAN h 0 COUNT 100` | 10.2 | 15.6 | 19.9 | 26 | 41 | 68 |
| `HRANDFIELD h 10` | 4.7 | 10.9 | 7.6 | 19.2 | 13.1 | 7.4 |
| `SISMEMBER s member:#` | 1.5 | 3.3 | 4.0 | 1.7 | 3.6 | 3.9 |
| `SADD s (new:#)x100; SREM s (new:#)x100` | 111 | 140 | 52 | 148 | 361 | 72 |
| `SADD s new:#; SPOP s` | 5.3 | 11.8 | 8.4 | 7.7 | 26 | 9.3 |
| `SRANDMEMBER s 10` | 1.3 | 4.0 | 3.9 | 28 | 13.1 | 7.5 |
| `SINTERCARD 2 s {s}2 LIMIT 10` | 1.9 | 4.5 | 4.1 | 11.7 | 61 | 9.8 |
| `ZSCORE z member:#` | 1.6 | 3.2 | 3.5 | 1.8 | 4.0 | 3.8 |
| `ZRANK z member:#` | 1.7 | 3.6 | 3.8 | 2.4 | 5.3 | 3.8 |
| `ZCOUNT z # +inf` | 1.9 | 3.9 | 3.6 | 2.5 | 4.9 | 3.6 |
| `ZRANGE z 0 99 WITHSCORES` | 5.0 | 8.2 | 11.9 | 18.3 | 35 | 59 |
| `ZADD z # member:#` | 3.4 | 7.6 | 4.6 | 4.1 | 9.3 | 4.6 |
| `ZINCRBY z 1.5 member:#` | 4.0 | 8.2 | 4.8 | 5.3 | 12.0 | 5.0 |
| `ZADD z (# member:#)x500` | 458 | 2,382 | 358 | 1,948 | 4,711 | 451 |
| `ZADD z2 (# member:#)x500; DEL z2` | 429 | 2,419 | 427 | 628 | 3,125 | 465 |
| `ZADD z # new:#; ZPOPMIN z` | 5.8 | 15.0 | 10.3 | 6.8 | 42 | 10.4 |
| `LINDEX l #` | 1.5 | 3.6 | 3.8 | 3.7 | 3.8 | 3.6 |
| `LRANGE l 0 99` | 3.1 | 5.2 | 8.3 | 12.1 | 17.5 | 29 |
| `LSET l # item:#` | 2.7 | 9.1 | 4.9 | 5.3 | 18.7 | 5.2 |
| `RPUSH l item:#; LPOP l` | 4.4 | 13.6 | 8.5 | 5.0 | 18.5 | 8.7 |
| `RPOPLPUSH l l` | 3.0 | 10.7 | 5.3 | 3.3 | 11.6 | 4.9 |
| `RPUSH l (item:#)x100; LPOP l 100` | 50 | 236 | 74 | 58 | 272 | 81 |
| `XREAD COUNT 10 STREAMS x 0` | 12.2 | 14.8 | 24 | 12.8 | 15.1 | 24 |
| `XADD x * seat 4 state sold` | 4.1 | 9.2 | 5.6 | 4.3 | 9.2 | 5.1 |
| `XADD y MAXLEN ~ 10000 * seat 4 state sold` | 5.8 | 12.8 | 5.9 | 6.0 | 12.3 | 5.3 |

## A short form

| µs of CPU, on 100,000 elements | Valkey | Node | Added by a proxy |
|---|--:|--:|--:|
| `GET` | 1.5 | 2.9 | 3.5 |
| `SET` | 2.9 | 4.4 | 3.8 |
| `MSET` of 100 | 162 | 176 | 81 |
| `HSET` | 3.8 | 6.8 | 4.7 |
| `ZADD` | 4.1 | 9.3 | 4.6 |
| `ZADD` of 500 | 1,948 | 4,711 | 451 |
| `RPUSH` and `LPOP` | 5.0 | 18.5 | 8.7 |
| `XADD` | 4.3 | 9.2 | 5.1 |
| `SETBIT` on 12 kB | 1.6 | 14.4 | 5.4 |
| `SCAN` of 100 | 15.5 | 228 | 204 |

A later run of these forms, at `3e8df168`, gave [the manual's table](../docs/performance.md#features). Valkey was faster in it too, by up to 42%, so only figures of one run compare.

## What remains

Most forms cost 1.2 to 3.5 times what Valkey's do. `SCAN` costs 15 to 27 times, `SETBIT` and `BITCOUNT` on 12 kB 8 or 9, and `ZADD` with `ZPOPMIN` 6. `SINTERCARD`, bulk lists, and a `ZADD` of 500 on a small or new set cost about 5.
The writes among those need effects that carry many elements. In the real node, the `ZADD`s of 500 are no faster than on the earlier page, so we could not show the gain that the leader alone had. A deep pipeline of them may pass the new bound too.

## Valkey's own tests

We ran `tests/unit/functions.tcl` and `scripting.tcl` of Valkey 9.1.0 against one node. A test counts if a real Valkey passes it in cluster mode. The second file repeats its tests for functions, and we ran that half too.

| File | Pass | Those that fail |
|---|--:|---|
| `functions` | 76 of 89 | Seven need `FUNCTION DUMP` or `RESTORE`, three need `CONFIG SET`, one reads Valkey's memory for Lua, and one loads over 512 KiB of libraries. One wants other words for the error of `register_function` inside a function. |
| `scripting`, by `EVAL` | 105 of 120 | They need `CONFIG SET` or `RESETSTAT`, `ACL SETUSER`, `CLUSTER` in a script, `loadstring` or a figure of `INFO`, or they pass our limit on time or on a string. |
| `scripting`, by `FCALL` | 80 of 89 | They are among the same. |
