# B260: a large entry that wakes a crowd turns some of it away

It costs a second request, and gives no wrong answer. It is **open**, and `queues.TestEveryReaderThatALargeEntryWakesGetsIt` shows it in 10 runs of 10.

300 readers are blocked through a plain address, and an entry of 1 MiB wakes them. Their replies are more than one client may have waiting, so some get `TRYAGAIN`.

The first guess was the Go client's budget for retries, which a forwarder spends when the leader withholds a reply. Sparing blocked calls from it changed nothing in two runs, and was not kept.
So the forwarder's own front probably withholds the reply too. It would have to keep the reply until there is room, or ask again from the position that the leader pinned.
To keep it would let one reader that does not read hold up every large reply, so asking again seems better.
