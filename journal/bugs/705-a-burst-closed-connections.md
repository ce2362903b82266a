# B705: a burst of large writes closed connections whose writes had run

**How it showed.** A model that tested clients had 160 connections of go-redis each send an `INCR` and a `SET` of 1 MB. Over half of the counters rose more than once.

**Cause.** When its buffers were full, the proxy closed the largest connections, and go-redis sent their pipelines again.

**Fix.** `internal/front/unburden.go` owns the rule. A plain address first gives up the large command or the open transaction that takes the memory, and answers it with an error.
If there is none, and the connection has sent a write, it holds that client back: each of its connections reads little, has one call at a time, and gets no large reply.
That stops the growth, and a client that never reads is still ended by its time limit, with an error for each command that did not run.

**What failed.** The first version looked only at the largest connection, and so closed one whose large write had just begun. The second still closed connections whose memory was in unread replies, or in commands of under 128 KiB.
To stop reading altogether would let connections that each hold half a command wait for one another.

**What cannot be cured.** Each connection needs a few kilobytes to make progress, and one that does not read keeps up to a value. So at 384 MiB of buffers and replies, once every command of over 4 KiB has been refused, connections are closed after all.

**Test.** `forward.TestABurstOfLargeCommandsClosesNoConnection`, and those in `internal/front/unburden_test.go`.

**Cost.** In a burst of over 128 MiB, some large commands get `TRYAGAIN` or `NOTDONE`. While a client is held back, its healthy connections are slow too, and its pops and scripts wait.
