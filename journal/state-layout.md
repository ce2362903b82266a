# How a group keeps its keys

The inside of a page has changed since: see [hashed-pages.md](hashed-pages.md).

## The problem

One goroutine applies every write of a node's 60 groups. At the peak it holds 2M keys and 1.35M retry records (45,000
writes a second for 30 s), and the p99 of writes is to stay under 10 ms. So the cost of a lookup matters less than
whatever stops that goroutine for milliseconds: taking a snapshot, growing an index, many holds ending together, and
the garbage collector.

## Options

**Go maps**, with a heap of expiries and a queue of tokens. It is the obvious design, and stays in `bench_test.go` as the rival.

**Records in append-only chunks, under an open-addressing index.** This was the first plan, dropped on paper. It needs
three more mechanisms: incremental rehashing, a compactor that finds each record's index entry again, and a secret seed
against keys chosen to collide. The seed is the awkward one. If it is each node's own, SCAN's order differs between
replicas; if it is replicated, SCAN's cursors give it away.

**Sorted pages** (`table.go`, `page.go`). Records are in order of a fixed hash, then key, in pages of at most 128 records
or 32 KB, found by binary search. A page is two arrays without pointers. All upkeep is local to one page: splitting,
closing gaps, sweeping. A snapshot marks the pages, and a marked page is copied when it is next written. Keys that
collide only cost string comparisons in a search that is still logarithmic, so no seed is needed, and a SCAN cursor is
simply a hash.

## Numbers

`go test ./internal/core/kv -run '^$' -bench . -cpu 4 -benchtime 2s`, while that had Go maps as a rival, twice, on a shared 32-core virtual machine. Keys are
drawn evenly from 2M, so nearly every access misses the caches; the times include making and encoding the command.

| | Pages | Go maps |
|---|---|---|
| Read | 1,250 to 1,290 ns | 940 to 980 ns |
| Write with a token, half of them holds | 1,890 to 2,040 ns | 2,160 to 2,320 ns |
| Allocated for each write | 70 bytes, in an occasional page | 286 bytes, in 2 or more objects |
| Heap after loading | 437 MB | 447 MB |
| One garbage collection, on 4 cores | 19 to 20 ms | 120 to 170 ms |
| Loop stopped to snapshot 300,000 keys and as many retry records | 0.14 to 0.17 ms | 16 to 17 ms (`maps.Clone`) |
| Writing that snapshot, off the loop | 7 ms | |
| Loading it | 114 ms | |

## Choice

Pages, for the last rows. We had expected them to be smaller and quicker too. They are neither: room for growth uses up
what the missing pointers save, and a cold read is 0.3 µs *slower*, which is under 1% of an operation's budget of 45 µs.

## What went wrong

- Loading first took 198 ms. The profile showed key comparisons: the search walked back to the first record of equal
  rank and then forward again, and the benchmark's tokens share a millisecond. Comparing the key on the way back too
  made it 114 ms.
- To see whether the tests can fail, we planted nine bugs, one at a time (a watermark that can fall, pages not copied
  after a snapshot, expiry rounded down, and so on). All nine failed, but some in a test that could not have
  noticed them. The cause was the test's own model, which overflowed on a duration of 2^63 ms, in some runs.
  With that fixed, each of the nine is caught by a test that is about it.

## Limits

Adding a page moves the list of pages, 16 bytes each: nothing for 333,000 keys a group, but megabytes if one group had
20M. A SCAN returns all keys of one slot and 34-bit hash together, so a writer who crafts collisions can make one SCAN reply large.
