# A cluster is one node for life, or at least three

## The problem

A sole voter commits without asking anybody. If its cluster can grow, then any disk from before that can make a second history, with the very positions of the first ([B2](bugs/02-old-founder.md)).
The old R8 limited the harm in seven parts: a sole voter listened for 2 s at each start, waited while its map was ahead of its log, and checked every map against group 0; and each vouch began a *lineage*, which every Raft message carried.
It reached into consensus, the engine, the controller and the loop. It still left a wrong answer, and a wait that only an operator could end ([B69](bugs/69-a-sole-voter-waits-for-a-map.md)). Groups of two waited after every reboot ([B12](bugs/12-two-voters.md)).

## Options

| Option | Result |
|---|---|
| Keep growth from one, and add a rule for each case | Had been done, as those pages tell. The last cases look just like innocent runs |
| Allow no fewer than three nodes | The prototype. It loses the single port with no `MOVED`, and `dev` takes 40 MB and not 17. Every existing single node would have to be migrated |
| **One node for life, or at least three** | Chosen. A node that can never have peers has no second history to mix with, so it needs none of the old R8 |

## What it took

`init` refuses two nodes, a single node refuses a newcomer, and none of three can be removed. The simulator now checks every committed configuration of a random run for its size.
Scripted scenarios and the model still use groups of one and two, since the rules of quorums hold for any number, and are cheapest to show there.

Directories of earlier releases needed three refusals, each of which leaves them as they are:

- The map has two nodes, or a group on its way to or from fewer than three (`Map.TooSmall`).
- The map is fine, but a replica is one of fewer than three voters at the end of its log. The end, and not the snapshot, or a cluster that had grown and saved none since would be refused.
- The map has one node, but a peer with the same cluster id has a longer one. That directory is from before the cluster grew, and the node ends.

With those, the lineage could go altogether. The prototype had kept it as a label that is only compared, in 45 lines. That would still keep apart two histories that had each grown to three voters on the same nodes
under an earlier release, which needs a wrong vouch in the middle of a join. Such a cluster is already broken and says so, and the upgrade step is to wait until no node waits. Old records of lineages are read and passed over.

On real processes, a node of `cd4e996` was vouched for and grew to two, which this release refused with every file unchanged. It grew to three, and was upgraded with its data. Its directory from when it was alone then ended within a second.

## Gains and costs

A single node serves at once after a restart, and not after 2 s. Each Raft message is at least a byte shorter. A single node now grows only by backup and restore, and a dead node of three is replaced before it is removed.

The shorter messages made every seed another run. That exposed what was left of [B107](bugs/107-late-frames.md), which is now fixed. Two planted bugs in `link` were no longer noticed by their scenarios' first seeds, so those play more.
