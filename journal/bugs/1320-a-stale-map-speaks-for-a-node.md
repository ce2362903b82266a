# B1320. `recover` passed over nodes that had the last copies of lost groups

**Found by:** a model that read the fix of [B1043](1043-a-recovery-ends-a-sound-cell.md).

**How it showed.** Three nodes of one cell were down while the other cell's groups moved replicas to their two cellmates. That other cell, with group 0, was then lost, the two were stopped, and the three came back.
`recover --backup` said that the groups had no survivor, and filled them from the backup. All 32 later sales were gone, although the two nodes had them, were not given up, and were started again.

**Cause.** The command did not wait for a node that was in a group of which most nodes were up. That says nothing of what else the node holds, if the survivors' map is stale.

**Fix.** Group 0 is not founded again while any node is down that is not given up (F10 of [spec/recover.md](../../spec/recover.md)).

**Test:** `TestTheMapIsNotFoundedAgainWithoutANodeWhoseCellServes`.

**Cost.** If group 0 is lost, the operator must name every dead node of other cells too. The command lists them.
The script of B760 recovers while a node of another cell is cut off, and is now refused. It needs `--give-up` for that node.
