# B260: a large entry that wakes a crowd turns some of it away

It costs a second request, and gives no wrong answer. `queues.TestEveryReaderThatALargeEntryWakesGetsIt` showed it in 10 runs of 10.

300 readers are blocked through a plain address, and an entry of 1 MiB wakes them. Their replies are more than one client may have waiting, so some get `TRYAGAIN`.

The first guess was the Go client's budget for retries, which a forwarder spends when the leader withholds a reply. Sparing blocked calls from it changed nothing in two runs, and was not kept.
So the forwarder's own front probably withholds the reply too. It would have to keep the reply until there is room, or ask again from the position that the leader pinned.
To keep it would let one reader that does not read hold up every large reply, so asking again seems better.

**Fix.** It was the forwarder's own front. The forwarder now reserves room for the whole reply as that arrives (`Batch.Reserve`). If there is none, its client takes that like a `TRYAGAIN` from the leader,
and tries again from the pinned position after its usual pause. Nothing waits in memory. The test passed 20 runs of 20 in under 2 s each, three beside twelve busy loops on three cores, and two with the race detector.

**Limits.** A reply that is refused crosses the network twice. Only reads are tried again. At a cluster address the reader gets `TRYAGAIN` as for any large reply, and the Go client repeats it.
