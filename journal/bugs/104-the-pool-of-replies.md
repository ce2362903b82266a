# B104: slow readers at many addresses had everybody's larger replies refused

**How it showed.** Found by an independent tester of the network code. One user read wide `MGET`s slowly, from 16 to 30 addresses. Another, with one request in flight, got `TRYAGAIN` for every reply over 1 KiB (P62).

**Cause.** Each new client may take half of what is left of the pool of replies, and nothing took it back. The other pools have a floor, or shed the largest holder. This one had neither.

**Fix** ([call.go](../../internal/front/call.go)). Of the 128 MiB, 16 are now a reserve, from which any client may have up to 64 KiB. That alone would yield to 256 addresses,
so once half of the reserve is gone, the client that holds the most loses its largest connections, as it does for buffers. The bound on memory is as it was.

**Test.** `front.TestNoNumberOfSlowReadersLeavesAnotherWithoutAModestReply`, with 1,000 of them.

**Cost.** The shared part is an eighth smaller. With the pool full and over 128 clients in the reserve, a connection is closed where it was only refused.
While such readers keep the pool full, a client's replies beyond 64 KiB at once are still refused.
