# B104: slow readers at many addresses had everybody's larger replies refused

**Partly [open](../../docs/known-issues.md).**

**How it showed.** Found by an independent AI model that tested the network code. One user read wide `MGET`s slowly, from 16 to 30 addresses. Another, with one request in flight, got `TRYAGAIN` for every reply over 1 KiB (P62).

**Cause.** Each new client may take half of what is left of the pool of replies, and nothing took it back. The other pools have a floor, or shed the largest holder. This one had neither.

**Fix** ([call.go](../../internal/front/call.go)). Of the 128 MiB, 16 are now a reserve, from which any client may have up to 64 KiB. The bound on memory is as it was.

**Tests.** `front.TestManySlowReadersLeaveAnotherAModestReply`, with 200 of them. `TestNoNumberOfSlowReadersLeavesAnotherWithoutAModestReply` has 1,000, and is marked.

**Cost.** The shared part is an eighth smaller.

**Still open.** The reserve yields to about 256 addresses. And while such readers keep the pool full, a client's replies beyond 64 KiB at once are still refused.

**Review.** At first, once half of the reserve was gone, the client that held the most lost its largest connections. An independent AI model that tested the fix found that this closed honest ones, which read at full speed:
7 to 13 in 5 s among 300, and 344 among 1,000, each leaving a write in doubt. A burst fills the pool for some milliseconds, before any of it is written. So that part is undone.
