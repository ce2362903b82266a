# Recovering slot by slot

`tappet recover` went by the map's table of slots, and by whole groups. Testers showed that each loses data: the logs can be ahead of the map
([741](bugs/741-recover-drops-moved-slots.md)), the backup can be ahead of the logs ([745](bugs/745-recover-ignores-newer-backup.md)),
and a slot's newest copy can be in its giver's log ([746](bugs/746-refill-discards-survivor.md)). So it now chooses for each slot, by rules F5 and F6 of [spec/recover.md](../spec/recover.md).

## When the newest copy is in another group

These options were weighed by reading. Only the last was built.

| Option | Trouble |
|---|---|
| Refuse, and have the operator salvage the survivor into a backup | That was the old answer for groups with no backup. It needs the survivor to be stopped, and cannot be combined with a real backup. |
| Copy the slots into the taker before it is founded | It needs a new way to move data. The giver must keep its copy until then, and two groups can each wait for the other. |
| Give the slots back in the map, and order the handoff again | It needs no new transfer, and an interrupted run loses nothing. But a handoff can now be withdrawn, and a retired group can come back. |

## What a log does not say

A slot that a group was founded with has no tenure, just like one that it never had, and the map does not say how many groups the cluster began with.
Keys that have never moved narrow that number down. An empty slot whose founder is still unknown counts as having no copy, and needs a backup.

A first version failed if a source's log ended elsewhere after the fence than before. An existing test showed that this is common, since a leader that has just lost its majority
gives up its last entries. It now compares the tenures.

## What is left

`TestEachSlotStaysAsNewAsItsBestSurvivingCopy` loses groups at random steps of handoffs, of merges and of interrupted recoveries, with stale logs and stale maps. It runs the real plan, map, states and backups, and plays the rest.
It has no new groups, no restores and no lost nodes that return, and no model covers these rules.
