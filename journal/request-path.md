# What a request costs beside release 1.1.0

The pipelined load took a third more CPU than in release 1.1.0, and [most of that was untraced](where-the-time-goes.md#what-this-cost-the-pipelined-load).
This page traces it. **It now takes 23% more on five nodes, so the aim of no more CPU is still missed.** The write p99s of the two overlap.

## The result

The later builds also have that day's changes to the loops, the engine and the collector. These ran in turn on an EPYC, with 0.3 to 2.6% steal time. Neither held 10 ms there.

```sh
tappet bench --driver lean --connections 5 --clients 200000 --cores-per-node 5 --groups 20 --duration 15s --rates 2e6 --binary OTHER
```

| Five nodes, at 2M a second | µs of CPU a request | Write p99, ms |
|---|---|---|
| Release 1.1.0 | 6.15, 5.82, 5.73 | 13.2, 14.9, 10.2 |
| After, `3e90cdaa` | 7.32, 7.24, 7.28 | 15.6, 11.6, 12.3 |

The build from before these changes was not in that run, and on another day it took 7.4 µs against 5.5. So only the next table compares all three. It is from the 32-core Xeon, with under 1% steal time. The difference there fell from 21% to 14%.

```sh
tappet bench --driver lean --connections 5 --clients 120000 --nodes 3 --cores-per-node 4 --groups 12 --seats 1200000 \
    --duration 4s --warmup 1500ms --rates 1.3e6 --binary OTHER
```

| Three nodes, at 1.3M a second | µs of CPU a request | Write p99, ms |
|---|---|---|
| Release 1.1.0 | 4.23, 4.51, 4.43 | 5.1, 7.6, 6.1 |
| Before, `3bf3f759` | 5.29, 5.44, 5.16 | 14.0, 9.1, 7.0 |
| After, `0bea308b` | 4.98, 5.04, 5.00 | 4.9, 6.3, 6.0 |

Two of the runs that we profiled had a p99 of about 240 ms, one before the changes and one after. The generator was itself over 120 ms late in both, and we did not trace why.

## Where the difference was

These are samples of `perf record -g -F 1500` over all three nodes, for 3 s at 1M requests a second. One sample is 0.22 ns a request. Two runs of one build differ by up to a tenth, so the last column has two.

| | 1.1.0 | Before | After | The cause |
|---|--:|--:|--:|---|
| All | 20,679 | 25,679 | 23,256 and 23,916 | |
| Taking commands | 3,056 | 3,597 | 3,445 and 3,663 | We found no peak. Accounts are now kept for a client and for an address across loops, and a call has 17 cache lines. |
| Writing replies | 2,068 | 2,863 | 2,381 and 2,387 | Replies and calls were copied through memory. The kernel also spends more on sending, which we put down to two loops making smaller writes. |
| Running commands | 4,475 | 5,007 | 4,357 and 4,680 | Savepoints and values were copied through memory. |
| Applying | 1,261 | 2,061 | 1,877 and 1,955 | Each write missed the cache to mark its stripe for the next checkpoint. The rest is the price of full pages. |
| Threads that spin | 430 | 1,026 | 417 and 353 | Helpers were woken before the turn that peers' frames now get, and spun all through it. |

**Go keeps a struct in registers only if it has at most four fields and four words.** Any other is stored word by word and copied 16 bytes at a time, at each call.
The processor cannot forward such stores to the copy, so that waits for all earlier stores, even those that have missed the cache. This is our reading of why the hottest lines were plain assignments; the machine has no counters to show it.

## Each change

These are the samples of the functions that a change touched, before and after it. They flatter it, since a wait for memory often just moves to the next load. The first six together took 3 to 4% off the total.

| Change | Before | After |
|---|--:|--:|
| Applying prefetches the stripe that it will mark | 291 | 24, and about 50 in the prefetch |
| The index of slots is prefetched too | 474 | about 290 |
| A savepoint is a number, and a draft makes a new one only after a change | 550 in the three functions that take them | about 290 |
| Replies are written and read in parts, with no `Item` | about 500 | not counted apart |
| A call is emptied without copying its batch and its reply | 424 | 256; a second step was not counted apart |
| A slot's checksum takes four bytes at a time | 169 | 98 |
| A lone key is named for prefetching without decoding its command | 2,141 for all prefetching of keys, with the second row | 1,641 |
| Helpers are woken after the peers' own turn | 1,044 and 1,043 | 417 and 353 |

Closing a stream no longer searches its chain, which took 150 samples. We did not count that again.

## The main job

These are samples under `tappet bench backend --nodes 3 --cores-per-node 4 --rate 180e3`, from two runs of each build in turn.

| | Before | After | |
|---|---|---|---|
| Running all requests | 4,815 and 4,845 | 4,156 and 4,196 | 14% less |
| Of that, small reads | 1,037 and 1,019 | 748 and 722 | 28% less |
| Of that, scripts | 3,117 and 3,198 | 2,836 and 2,885 | 9% less |
| Applying | 2,405 and 2,535 | 2,446 and 2,384 | no change that we can show |
| The whole node | 27,714 and 28,157 | 29,874 and 29,803 | 7% more |

Running is what fills the engine's thread at the node with the most popular train. **The whole node costs more,** at 36.5 µs a request against 34. That rise lies outside the rows above. The later build also has idle helpers send replies, and we did not time that apart.

Three more changes were for collections. A read finds its key once, where it did so for each field. A lookup returns an element without copying the tree's root. And a leaf is searched by the first eight bytes of its names, with no call to compare them.
In `BenchmarkFields`, at the best of five runs, `HGET` on a small hash went from 812 to 430 ns, on one of 5,000 fields from 823 to 680, and `HSET` there from 2,129 to 1,791.

## The worst gaps to Valkey

These are µs of CPU in `BenchmarkCommands` on 100,000 elements. The builds ran side by side on three cores each, and then changed cores.

| | Valkey | Before | After | Change |
|---|--:|---|---|---|
| `SETBIT` on 12 kB | 1.4 | 12.1, 12.7 | 8.8, 9.2 | A replica copies a string once for a run of splices in one call of `Apply`, since nobody else has seen the copy. |
| `BITCOUNT` on 12 kB | 1.6 | 13.1, 13.7 | 4.8, 4.9 | It counts 32 bytes at a time. |
| `HMGET` of 100 | 47 | 94, 100 | 68, 69 | See above. |
| `SCAN` of 100 | 13 | 174, 180 | 160, 151 | A key is no longer made into a string, and buffers begin at their full size. |

**All three of the worst gaps remain.**

- **`SETBIT`** still copies the string twice at the leader, for each command. To change the overlay's copy in place would need an undo, and to know that no reply has it.
- **`SCAN`** is now traced. It runs on a goroutine of its own, and passes between threads four times. Go's scheduler takes 23% of its time, growing the new stack 5%, and finding the keys only 8%.
  It cannot be pipelined, and with one command in flight it costs 226 µs, where a `GET` costs 39 and Valkey's `SCAN` 24. The cure is to make a scan's steps ordinary requests of the client's loop. We did not build that.
- **A hold by a field that expires** went from 7.6 to 5.7 µs in `BenchmarkFields`, and `HGET` of such a field from 1.6 to 1.1. But a real node took 12.3 µs for `HSETEX` before and 12.4 after, in one run each, against Valkey's 4.6.
  A new deadline is still four edits of a tree and four searches for the old deadline, and that follows from how deadlines are stored.

## What we tried and left out

Neither was a design of its own, and neither is in the history.

- **A `kv.Value` of four words,** with a pointer and a length in place of its slice. Running commands took 3,304 samples against 3,505, which is under 1% of a node and within the noise. It changed over 100 lines, and needed package `unsafe`.
- **No turn of their own for peers' frames, whenever the turn is shared among threads.** It took 26,564 samples against 26,287, in runs with a fifth of the time stolen.

## What stands in the way

- **A request is 12 cache lines, and crosses between cores twice.** Prefetching takes 6% of all CPU time, and over half of that is for requests and calls. Most of those lines hold fields that few requests use, but that each must check.
- **Full pages cost writes.** A page has a tenth to spare or less, so it is copied more often than in 1.1.0, and the search for a gap misses the cache. A put takes 640 samples against 281. That is 1.5% of the CPU, and it buys [the smaller memory](arena.md).
- **Nothing else has a peak.** Apart from prefetching, reading the clock and copying memory, no function has 1.5% of the pipelined load's samples. A script's call takes about 18 µs under load, of which its commands take over half.
