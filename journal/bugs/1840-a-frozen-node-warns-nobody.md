# B1840: a write runs twice if its node freezes or dies, and its client resends it at another

Releases 1.0 and 1.1 have this bug too. It was part of [B1028](1028-a-write-outlived-its-client.md).

**How it showed.** 32 threads of redis-rb sent `INCR`s through HAProxy to five nodes. When one of those froze for 3 s, 0, 1 and 4 writes ran twice, in three runs. When one was killed, 6 did.

**Cause.** A node keeps a copy from running by an early error, or by [a warning](../copies-at-another-node.md) to the others. One that has stopped gives neither, for the writes that it had sent and not yet answered.
A pipeline is exposed in the same way if its warnings do not reach the second node. That takes a cut between the two, a second node that has just restarted or woken, or over 1,024 warnings at the first.
A node that is cut off from all the others still gives its error, which is in time unless the timeout is under 1.8 s and the pipeline had been served for a moment.

**Why it is open.** It can be cured, but only if somebody else hears of every write before it runs, and of every reply after it has left. Either of two designs would do:

- Each write's hash goes into its retry record, and each forwarder tells the leaders up to which token it has answered. When one falls silent, they refuse writes that equal its later ones.
- In each turn, a forwarder first sends the hashes of its writes to other nodes, which warn on its behalf if it falls silent.

Both cost something for every forwarded write, and give some honest callers `UNCERTAIN` whenever a node fails. Neither was built or measured.

**Test.** `resends.TestAWriteWhoseNodeFreezesRunsOnce` and `sim.TestAPipelineWhoseNodeIsCutOffEarly` are marked.
