# B705: a burst of large writes closed connections whose writes had run

**How it showed.** A model that tested clients had 160 connections of go-redis each send an `INCR` and a `SET` of 1 MB. Over half of the counters rose more than once.

**Cause.** When its buffers were full, the proxy closed the largest connections, and go-redis sent their pipelines again.

**Fix.** A plain address first gives up the large command or the open transaction that takes the memory, and answers it with an error (`unburden.go`). The first version looked only at the largest connection, and so closed one whose large write had just begun. The test showed that on a busy machine. To stop reading instead would let connections that each hold half a command wait for one another. A connection is still closed if its memory is in replies that it does not read, or in many small commands.

**Test.** `forward.TestABurstOfLargeCommandsClosesNoConnection` and `front.TestAConnectionWhoseWriteHasBegunIsNotClosedWhileACommandCanBeRefused`.

**Cost.** In a burst of over 128 MiB, some large commands get `TRYAGAIN` or `NOTDONE`.
