# B280: a Go client that was given only the leader could not fail over

It cost availability, and gave no wrong answer. It was a known issue, and is **fixed**.

A client asks its seeds and the leaders that it knows for routes, and `CLUSTER SLOTS` names only leaders. With one group, a client that was
given the leader knew no other node. When that failed, every call ran out of time until it came back.
The proxy worked round this once, at its start, so it would have gone wrong after the other nodes had been replaced.

Now a client that knows fewer than three leaders also keeps up to nine nodes from `CLUSTER NODES` in mind. `Dial` asks before it returns, and the client
asks again each minute. The proxy's own workaround is gone. The test is `plain.TestAClientThatIsGivenOnlyTheLeaderFailsOver`.

Two stand-ins for nodes, in package `client`'s tests, now answer `CLUSTER NODES` with an empty list.
