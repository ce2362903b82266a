# B3022: a planned stop made a pipeline run twice

**Who found it.** A model that reviewed the design suspected it, and one that tested the proxy showed it.

**How it showed.** go-redis sent pipelines of `INCR` and `BLPOP`, or of 300,000 `INCR`s. After SIGTERM it sent each again whole, and reported success.

**Cause.** A stop hung up on any wait, and cut any pipeline after 1 s, whatever that had already written. A proxy also cut one at its first pause. A node in a minority hung up on such a wait in the same way.

**Fix.** A connection knows whether its pipeline has written, and is then [refused and not hung up on](../../spec/ends.md). A stop serves such a pipeline for up to 3 s, and answers the rest with `NOTDONE`.
The proxy now also holds replies back to find a pipeline's end, as only nodes did.

**Options.**

| Design | Verdict |
|---|---|
| Refuse the rest after 1 s, as the tester suggested | Not built. Callers that share one connection of ioredis would get errors for commands that it now resends safely. |
| Hold back answered calls, as nodes did | Replaced. A transaction across slots is taken only once the replies before it are written, so such callers never paused. The socket now holds the bytes, and commands go on being taken. |
| Always wait for 0.25 s of silence | Not built. A web server's connection is never silent, so every stop would take 5 s and end in errors. |
| Answer the wait with its null | Not built. A null says that the list was empty, and nobody has confirmed that. |

**Cost.** At a stop, a writer's last replies come up to 0.5 s late, and a bulk load keeps the process for up to 3 s. A client with a longer backlog gets `NOTDONE` for the rest of it.

**Test.** `forward.TestAWaitBehindAWriteIsRefusedAndNotHungUpOn`, `TestAPipelineThatOutlastsAStopHasAReplyToEachCommand` and `TestAStoppingProxyWaitsForTheRestOfAPipelineOnASlowLink` failed before the fix. The tester's script now passes.

`TestAStoppingForwarderEndsABusyConnectionBetweenTwoTransactions` required that a pipeline of 1,000 transactions be cut, which is this bug. The second test above sends the same input, and requires a true reply to every command.
`TestAStopEndsABusyConnectionBetweenTwoTransactions` keeps its other demand, for callers that share a connection.
