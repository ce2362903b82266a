# B26: connections had buffers that nothing counted

Found by an independent review of `8d8a9ea`.

**How it showed.** A node passed its bound with 13,000 idle TLS connections that had each written 50 KB once; with 3,000 that had each sent half a handshake message;
and with 200 that had read nearly all of a reply of 8 MiB.

**Cause.** `crypto/tls` keeps input in buffers that only grow. And of a backlog of replies only the unsent end was counted, though it keeps the whole buffer.

**Fix.** A socket says how large the whole buffer is. After each go a connection drops TLS's buffers if they are empty, and counts them among the clients' buffers if they are not.
So an idle connection holds nothing that could get it closed. The library offers neither, so [buffers.go](../../internal/net/security/buffers.go) finds its fields by name and type.
The alternatives were a record layer of our own, or closing idle connections.

**Tests.** `front.TestIdleConnectionsKeepNoRecords`, which also fails if a release of Go changes those fields; `poll.TestTheEndOfABacklogCountsForItsWholeBuffer`;
on real processes, `tls_test.go` and `TestNearlyReadRepliesKeepToTheMemoryBound`.

**Cost.** With TLS, each go that reads records of over about 1 KiB allocates a buffer for them. The 13,000 connections take a node to 164 MiB, or about 11 KiB each, so 40,000 should take about 450 MiB; the limit on open files did not let us try that.

**Review.** An independent review found one more thing that nothing counted. `crypto/tls` keeps the name in a client's hello, and before version 1.3 the whole hello, so a reader could make each idle connection
keep 24 KB more. What a hello has beyond 2 KiB now counts among the clients' buffers (`TestWhatIsKeptOfALongHelloIsCounted`). It also read each use of the three fields in Go 1.26: only the loop
touches them after the handshake, and a buffer is dropped only when nothing in it is unread. If a field changes its name or type, nothing is touched or counted, and tests fail.
