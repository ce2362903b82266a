# B55: a client that read 100 replies a second was closed as one that read none

Found by an independent review of `8d8a9ea`.

**How it showed.** It pipelined 20,000 reads of 500 bytes, read the replies steadily, and got an error.

**Cause.** Progress was noticed only when the kernel called the socket writable, which it does once a third of its buffer of several MB is free. That took over 10 s.

**Fix.** At each tick, a connection with a backlog tries to send some.

**Test.** `TestASteadyReaderIsNotClosed`.

**Cost.** One system call a second for each such connection. A client still has to read enough in 10 s for its own kernel to ask for more.

**Review.** An independent review read the retry at each tick, and found no fault: only bytes that the kernel takes count as progress, so a client that reads nothing is still closed.
