# B3666: after a node's short pause, a job queue's write ran after its copy

**Who found it.** A model that checked a record against the promises. Our fix of B3421 caused it. In its script, 50 of 60 resent writes ran twice.

**Cause.** After a pause, such a write waits half a second for other nodes' warnings. How long it had lain unread was kept with the connection, and the read that found the client's close set that to 0. So the write seemed young, and was sent.

**Fix.** Each call keeps its own figure. The write is then refused, since its client has given up. The script now has no double in 60.

**Cost.** Each call is 16 bytes larger, with [B3605](3605-a-hiccup-made-a-write-seem-young.md)'s figure.

**Test.** `front.TestAWriteThatWaitsKeepsTheTimeThatItLayUnread`.
