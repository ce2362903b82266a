# B3000, B3001, B3002 and B3004: a frozen state outgrew the container

**How it showed.** Two models found these, one testing limits and one testing storage. With the default limit, most data in one slot, and steady writes, a checkpoint (B3000) or a backup (B3001) took a node past its whole container.
The hourly scrub took all replicas past their bound at once (B3002). With ordinary groups, a backup that froze them all made a node that was 90% full answer `OOM` (B3004).

**Cause.** The default limit left an eighth of the data and 2 GiB to spare, on the grounds that groups are bounded. A slot is not, and a backup may freeze every group. A frozen state's pages are all copied within seconds.

**Fix.** The default leaves room for a copy of everything again. [The decision](../the-default-limit-on-memory.md) has the figures, the cost and the cures that were not built.
A limit that an operator sets above that default is as unsafe as before, and now gets a warning.

**Test.** `node.TestTheDefaultLimitLeavesRoomToCopyAllTheData`. It replaces a test which required at least 48 GiB of 64.
The testers' four scripts pass. So did copies of them whose nodes read a cgroup made of plain files, which gave the figures in the decision, and which showed B3000 and B3001 on the old build.
