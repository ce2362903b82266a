# B200 to B205: a close reading of splits and repairs

A model that had written none of it read the code that moves slots and replaces dead nodes, and tried each suspicion. All but B203 were shown on real processes.
Most lie where a new mechanism meets an older one. None is in the steps of a handoff, which have a model.

| Bug | What happened | Cause and fix | Test |
|---|---|---|---|
| B200 | With one of three nodes taken for dead, a split made groups of two voters and gave them slots. No node would then start again. A death during a removal down to three nodes did the same to old groups. | A group's size went by the living nodes and its own dead members. It now has three members at least, so it waits for the dead node or a newcomer. | `placement.TestADeathLeavesNoGroupWithTwoMembers`, `splits.TestASplitOfThreeNodesWaitsForOneThatIsTakenForDead` |
| B201 | A backup that overlapped a cluster's second split copied one group for ever. | A slot's first giver named a taker that had passed the slot on, and that one was always asked first. Only a slot's last handoff counts now. The model lets any group be copied next, so it could not show this. | `splits.TestABackupThatASecondSplitOvertakesEnds` |
| B202 | A node whose `member` file was from before a split panicked at every start. | Its store had groups that its map lacked. It now runs those replicas, and the map catches up. | `splits.TestANodeStartsWithAMapFromBeforeTheSplit` |
| B203 | A taker could keep a key named `0` that nobody had written. | A retry record's large value travels under a temporary key, which the slot's own export removed. An empty slot from before 1.0 is in no snapshot, and so had no export. The records now remove their own keys. | `kv.TestARecordOfASlotThatIsGoneLeavesNoKeyAtTheTaker` |
| B204 | If most nodes were copied to new machines while a split waited for another, the split never ended. | Their empty replicas had become amnesiac, and were chosen as voters all the same. Such a replica now gives way to one with a new id. Clearing its doubt would be wrong, as its original could still start. | `splits.TestASplitEndsThoughMostNodesMovedWhileItWaited` |
| B205 | A node with 188 MiB of data and a limit of 256 MiB refused 679 writes during a split. It stayed within its bound on memory. | Four handoffs started together, and each found room for itself. Asking for four times the room would stop splits that fit one by one. The controller now knows the groups' sizes, and gives a node a second handoff only if both would fit at the size of their givers. | `splits.TestASplitLeavesRoomForClients`, `placement.TestHandoffsRunTogetherOnlyIfTheyFitTogether` |

## Trials that found nothing

- While new groups waited for a node: a power cut; that node wiped, removed, or taken for dead in a cluster of two cells; and 800 MB of writes, during which the log did not grow.
- A single node that was rebooted and vouched for at four moments of a founding.
- A watch, blocked pops, the largest value and the longest expiry across a move, at a cluster address and a plain one.
- Two runs of torture, with splits among 74 faults and 985,000 operations: one with leases, wipes and rollbacks, and one with TLS through the proxy.
- Three splits each of 4, 7 and 10 nodes under load, with `replace-after` at 1 s and a node frozen for 8 s during each. No request failed.
- Three nodes that the last release had founded and filled were upgraded, split, backed up meanwhile and restarted. All 3,000 keys kept their values and expiries.
