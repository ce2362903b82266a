# B1416: an unused proxy lost its cluster when all nodes were replaced

**How it showed.** A model that tested the proxy replaced three nodes in 18 s. The proxy then gave only `CLUSTERDOWN`.

**Cause.** An idle client listed the nodes once a minute.

**Fix.** It pauses for a second for each node, up to a minute. To replace a node takes longer than that.

**Test.** `dispatch.TestAnIdleClientSoonLearnsOfANewNode`.

**Cost.** Each client of a cluster of five asks one question every 5 s.
