# B104: slow readers at many addresses had everybody's larger replies refused

**Partly [open](../../docs/known-issues.md).**

**How it showed.** Found by an independent AI model that tested the network code. One user read wide `MGET`s slowly, from 16 to 30 addresses. Another, with one request in flight, got `TRYAGAIN` for every reply over 1 KiB (P62).

**Cause.** Each new client may take half of what is left of the pool of replies, and nothing took it back. The other pools have a floor, or shed the largest holder. This one had neither.

**Fix** ([call.go](../../internal/front/call.go)). Of the 128 MiB, 16 are now a reserve, from which any client may have up to 64 KiB. The bound on memory is as it was.
At first about 256 addresses could keep that reserve too. Now a reply has it only until its connection's next go, and then counts among the buffers ([reserve.go](../../internal/front/reserve.go)).

**Tests.** `front.TestNoNumberOfSlowReadersLeavesAnotherWithoutAModestReply`, with 1,000 of them. `TestSlowReadersLeaveAnotherALargeReply` is marked.

**Cost.** The shared part is an eighth smaller. Each slow reader can add 64 KiB to the buffers, whose largest holder loses connections once they are full.

**Still open.** While such readers keep the pool full, a client's replies beyond 64 KiB at once are still refused. Only closing a connection frees a reply that is partly written.
By reading, a forwarder also refuses modest replies to reads while the replies of writes have overdrawn its pool by 16 MiB.

**Review.** At first, once half of the reserve was gone, the client that held the most lost its largest connections. An independent AI model that tested the fix found that this closed honest ones, which read at full speed:
7 to 13 in 5 s among 300, and 344 among 1,000, each leaving a write in doubt. A burst fills the pool for some milliseconds, before any of it is written. So that part is undone.
