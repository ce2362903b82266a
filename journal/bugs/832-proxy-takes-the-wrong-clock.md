# B832: After a restart, the proxy dates its tokens by the one wrong clock, and writes get `UNCERTAIN`

A model that tested a record of requests against every promise found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "other promise", and it takes a rare event.

After a restart with leases, the proxy dates its tokens by the one wrong clock.

This is another promise, and takes a rare mix: one wrong clock, `--leases`, and a restart of all nodes.

One clock of three is an hour behind, by the node's own `--unsafe-faults`. Clients send plain `INCR`s through the proxy during eight restarts. 11 to 27 writes of about 4,100 got `UNCERTAIN this token is too old`, though the token was the proxy's own. 4 runs of 4 failed. The control, with right clocks, passed, and so did two runs without leases.

By reading, a node that has yet to hear its peers gives out its own clock as the agreed time (internal/core/engine/engine.go:466). If the attempt is then sent again during the election, it keeps that token, and the refusal is final (client/forwarding.go:67). I would have `CLIENT GREETING` give no time until a majority's clocks are known, and have the forwarder keep the time that it had.

## State

It is open, and no fix has been tried yet. `open.TestProxyTakesTheWrongClock` shows it, and is marked as expected to fail.
