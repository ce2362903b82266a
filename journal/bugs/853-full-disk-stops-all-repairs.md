# B853: One full disk stopped the replacement of a dead node

A model that tested the core found this. Of eight nodes, one had a full disk and another died. Two of the dead node's 20 groups were sent to the full disk, and their moves never ended.
Eight more never began, and `tappet status` said that they were being rebuilt.

## Cause

The controller knew only which nodes were down or short of memory. So it chose the full disk as a substitute, and the two stuck moves used up the two that each of their nodes may have at a time.

## Fix

A node says in its gossip whether its disk is full. Such a node is given no group, and a move that waits for it holds up no other.
A repair or a removal that has already set out for it changes course. If no other node will do, the repair is reported as stalled.

A move that only evens out the load stays where it is. A disk that is too small has room again once its copies are deleted, so such a move would be begun and withdrawn without end.

A disk that hangs, and is not full, is [B1062](1062-a-hung-disk-stopped-a-repair.md).

## Test

`placement.TestARepairGoesRoundAFullDisk` has a disk that is full from the start, and one that fills after the first moves have begun.

## Cost

A report has one more field, which takes no bytes unless it is set. Earlier releases pass over it.
