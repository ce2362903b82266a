# Chance failures in the tests of single packages

This continues [steady-tests.md](steady-tests.md), for every package outside `lab/e2e` and `examples`.

## Two faults of the Go client

**B580.** During an election, the client could refuse calls as overloaded. Each reply that tells of an election set the link's excess of calls to zero.
But the client then added the last 100 ms of growth before it judged, and that alone can pass the limit. In a model, it did when callers were 6 to 16 times as fast as the replies.
An interval with such a reply now ends with no excess. `TestRepliesThatTellOfAnElectionAreNoOverload` found it, and `TestAnElectionIsNoOverloadHoweverFarCallersOutrunIt` shows it every time.

**B581.** A client that names no cluster gives its other seeds a second to answer, and refuses to start if they belong to different clusters. If the program itself was paused
for that second, it could take the first seed's cluster, though the others' answers were waiting. It now counts ten ticks. `TestDialDoesNotGuessBetweenClusters` and
`TestDialKeepsToItsClusterThoughMostSeedsHaveLeftIt` found it when we stopped their process.
