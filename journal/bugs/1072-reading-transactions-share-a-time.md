# B1072: pipelined transactions that only read got the same `TIME`

**How it showed.** A model that tested the fix of B960 sent 100 such transactions through the proxy, and got two or three different times.

**Cause.** The leader moves the time on at each mark between joined requests, and the forwarder marked only those that write.

**Fix.** It marks each request of several commands.

**Test.** `forward.TestJoinedTransactionsAreMarkedThoughTheyOnlyRead`.

**Cost.** Each such transaction takes a few more bytes, both ways.
