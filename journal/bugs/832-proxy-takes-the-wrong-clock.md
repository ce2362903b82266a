# B832: after a restart, the proxy dated its tokens by the one wrong clock

**Who found it.** A model that tested a record of requests against every promise.

**How it showed.** One clock of three was an hour behind, and all nodes, with `--leases`, were restarted eight times. 11 to 40 of about 4,100 plain `INCR`s through the proxy got `UNCERTAIN this token is too old`.

**Cause.** A node that has yet to hear its peers gives out its own clock. An attempt with such a token fell into doubt during the election, and so had to keep that token.

**Fix.** `CLIENT GREETING` says whether its time is a guess. It is one until the node has heard a majority, and while the clocks that may be right are over 15 s apart.
In place of a guess, a forwarder carries on from the last time that any node knew. It forgets that time when a token is refused, in case it is the one that is wrong.
To give no time at all would have made forwarders of release 1.0 date their tokens 1970. They ignore the new fifth item.

**Test.** `dispatch.TestANodesGuessAtTheTimeCountsOnlyWhileNoneIsKnown`.

**Cost.** None. A forwarder that has never been given a known time, as when it starts with the nodes, still has only the guess, which led to [B1375](1375-a-token-dated-by-a-guess.md).
