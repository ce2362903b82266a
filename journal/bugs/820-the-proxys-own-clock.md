# B820: The proxy answered `TIME` from its own clock

A model that tested the clients found this. With the proxy's clock 15 minutes behind, two buyers each got a hold by `NX EXAT`, ten minutes after the store's `TIME`.
A Go client with `ClusterTime` could make no write through that proxy.

## Cause and fix

Commands that need no key ran by the machine's clock, at nodes as well as at the proxy, and so did the proxy's `CLIENT GREETING`. They now run by [the agreed time](../agreed-time.md).
The proxy learns that when it starts, and each second while it has clients of the cluster, and carries it forward by its monotonic clock.

## Tests

`plain.TestTimeIsTheClustersAtEveryAddress` asks a cluster address, a plain address and a proxy, whose clocks all differ from the agreed time.
`forward.TestTheProxysClockFollowsTheClustersAndNoSlowAnswer` shows that a slow answer does not set the clock back. The tester's script passes.

## Cost

A forwarder of a cluster without users now asks for one greeting a second, as one with users always did.
