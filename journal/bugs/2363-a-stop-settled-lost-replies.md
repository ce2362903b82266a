# B2363: a node that stopped settled writes whose replies were lost

A node that was told to stop closed its connections, and settled their writes, whether or not the replies had been acknowledged. If the network was dropping those, the clients resent the writes elsewhere, and they ran twice.
A model that tried to break [B2220](2220-a-tally-is-settled-too-soon.md)'s cure found this, with real clients.

**Fix.** A node that closes a connection with replies unacknowledged no longer vouches for its writes, which stay open.

**Cost.** Each of those can cost one needless `UNCERTAIN`.

**Test.** `sim.TestAWriteWhoseReplyIsLostAsItsNodeStops`.
