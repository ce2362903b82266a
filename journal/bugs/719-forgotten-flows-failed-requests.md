# B719: each connection that a firewall had forgotten failed a request

**How it showed.** A model that followed public reports dropped the packets of the proxy's open connections. Fifteen seconds later, a tenth of the writes got `UNCERTAIN`.

**Cause.** A silent connection was replaced after 3 s, and a request has only 1.7 s.

**Fix.** A connection that has been idle for a second begins with a `PING`. If that is late, and a new connection is answered first, the old one is closed and its calls are resent (`client/stale.go`). Silence alone proves nothing, since the network may be slow.

**Test.** `client.TestAnIdleConnectionThatAFirewallHasForgottenFailsNoCall`.

**Cost.** There is one `PING` in the same packet as the first call after a pause.

**What is left.** This bug is open. On a busy machine, the script still fails 1 to 3 writes of 480, in four runs of four. The cause is untraced, and `open.TestForgottenFlowsFailRequests` is marked.
