# Merging idle groups

## The problem

A cluster that had grown to 25 nodes kept its 100 groups when it shrank to five, where 20 are fastest. [spec/handoff.md](../spec/handoff.md#merging-and-retiring-a-group) has the rules.
Moving the slots is an ordinary handoff. The question was what to do with the empty group. Only the chosen option was built.

| Option | Why, or why not |
|---|---|
| Keep it running, and fill it at the next split | It needs no new rule. But idle groups are the cost: 4,096 took 69% of a core on each of five nodes. |
| Delete it, and use its number again | Claims in gossip, snapshot files and salvage all go by number and term. A node that was down would bring back the old group with the higher term. |
| **Delete its replicas, and keep an entry with no members** | The mark stays true, so a node can act on any map that has it, even with a disk in doubt. |

The price is that numbers run out. After 4,096 merges a cluster merges no more, which bounds the map, and the empty file that a backup has for each such number.
Ranges of slots are never joined, so a merge passes whole ranges, and cuts only those of over 512 slots.

## When

A group is idle at up to 500 requests a second. The default wait is a day, so that a group which is busy every morning is not merged every night.
The wait begins again after any handoff, and when group 0 changes its leader. A taker ends at no more than half of the size and of the load at which it would be divided.
In `placement`'s model, 160 groups on 5 or 10 nodes that were 5% to 85% full merged without any being added afterwards.

Groups grew with the number of cells. But cells that have lost nodes are kept, so a cluster that shrank to 12 nodes and grew back would have kept 48 groups. Growth now counts only as many cells as the nodes would fill.

## Checks

The simulator's clusters have too few groups for the policy to act, so its operator orders the merges, and the controller carries them out.
Two failures there were the simulator's own. Its first audit counted a key that the load writes straight to a group, and its client could not follow a table that named a retired group.
Torture does not merge, because it keeps a probe in each group.

In 1,600 random runs, 1,093 groups were retired with no violation. Another 800 runs, about half of them with journeys, retired 526.

On real processes, on two cores, ten nodes shrank to five under 1,500 requests a second with `--journeys 0.2`. The merge waited 31 s for the report of a backup to lapse.
Then 40 groups became 20 in 4 s, while three nodes were killed in turn. No request failed and the history was valid, but the last node did not start again ([B440](bugs/440-no-start-after-a-merge.md)).
Two earlier tries met a disk whose syncs took 2 to 4 s, and finished no merge. The first failed half of its requests, with a valid history.
After the fix, a merged cluster kept all 500 keys through a power cut, a wiped node, `tappet recover` from two nodes, and growth back to 40 groups.

[A later review](review-of-merging.md) ran merges beside scrubbing, backups and restores.
