# B715: a plain address did not go round a cut link

**How it showed.** A model that tested clients cut one link among five nodes. A plain address then refused a fifth of all keys, and answered `PONG`.

**Cause.** A node's forwarder never took a detour, for fear of circles.

**Fix.** It now does, and names itself there with `CLIENT SETINFO`. The second node sends such a connection's requests only to leaders, which an older node does anyway. To fail `PING` instead would take both ends of the link out of service.

**Test.** `dispatch.TestANodesForwarderGoesRoundOnlyOnce`.

**Cost.** None.
