# B3246. A node that had restarted was taken for dead, and honest writes were refused

**Found by:** a model that recorded resent writes under faults.

**How it showed.** Clients of several plain addresses shared a counter. Just after a node came back from a planned restart, the others gave 5 to 34 of them `UNCERTAIN`.

**Cause.** A node that had once been silent was not asked again while gossip had it down. But its new process serves before gossip has it up. The first question also failed on the connection to the old process, which counted as silence.

**Fix.** Silence belongs to a process, so a question about any other is always asked. One that fails is asked once more at once, on a new connection.

**Cost.** None.

**Test.** `cluster.TestOnlyTheProcessThatWasSilentIsTakenToBeDown`.
