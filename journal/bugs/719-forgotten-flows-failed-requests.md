# B719: each connection that a firewall had forgotten failed a request

**How it showed.** A model that followed public reports dropped the packets of the proxy's open connections. Fifteen seconds later, a tenth of the writes got `UNCERTAIN`.

**Cause.** A silent connection was replaced after 3 s, and a request has only 1.7 s.

**Fix.** A connection that has been idle for a second begins with a `PING`. If that is late, and a new connection is answered first, the old one is closed and its calls are resent (`client/stale.go`). Silence alone proves nothing, since the network may be slow.

**Test.** `dispatch.TestAnIdleConnectionThatAFirewallHasForgottenFailsNoCall`.

**Cost.** There is one `PING` in the same packet as the first call after a pause.

**A false alarm.** The script went on failing 1 to 3 writes of 480 now and then, and we listed the bug as open again. Its firewall dropped every packet from the old ports, at every node.
But the kernel may give a new connection to one node the port of an old one to another, so the firewall also refused some new connections. In 12 runs with a counter, both failures had two dropped `SYN`s, and none of the eight runs without any failed.
The copy that `open.TestForgottenFlowsFailRequests` plays drops only each node's own flows. It passed 24 runs of 24, and release 1.0 failed 41 and 48 writes in two.
One earlier run of the old script failed 40 writes at once on a crowded machine. We suspect a stalled disk, but did not trace it.
