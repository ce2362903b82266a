# Recovering groups in place

## The problem

When three nodes of one cell died, two survivors held the data, and no command could get it out. `backup` failed for the whole cluster, so the only cure rolled every cell back.
The rules that we chose are in [spec/recover.md](../spec/recover.md).

## The options

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Make the best survivor the only voter, and let it grow, as etcd and TiKV do | A sole voter that grows is what R8 forbids: its disk from before would make a second history. A node also refuses to start with fewer than three voters. |
| Found a new group, and hand it the slots | A handoff needs a giver that commits. Group 0 has no slots, so it would need a second mechanism. |
| Salvage the survivors' directories, and restore | The survivors must stop, and they also serve other groups. |
| A snapshot that no leader made, taken in by one replica | Chosen. |

The snapshot goes the way of any other: it is offered, saved, and installed. Followers, new members and restarts know nothing of recovery. The core gained two conditions.
Group 0 needs no special state either, because the controller already builds on the newest map that gossip has, and not on the stored one.

## Fencing

Three lost nodes are a majority of their old groups, and need nobody else to serve. So it is not enough that the survivors ignore them: they must end.
The first idea was to change their nonces in the map, which makes every hello fail with no new code. But that is the answer for another branch of the cluster, after which a node carries on by itself.
So the map lists them, a hello's answer says so, and the node ends at once and notes it in its record. A node dials its peers as it starts, and cannot be elected for 400 ms.
That is a race and no proof, which is why it is stated as an assumption.

## Too few nodes

A cluster of five that loses three has two left, and only group 0 admits nodes. So each node remembers who has asked it to join in the last three seconds, and the recovery's map adds those.
A flag that names them would have been simpler for us, and one more thing to get right in an emergency.

## Filling from a backup

A group with no survivor is founded closed, and a restore's steps fill it. A backup checks that no restore came between its groups, by whether they have a backup's id.
A group that was filled in place would have failed that check for ever. So such a fill uses the id with its lowest bit cleared.

`backup --partial` is a flag and not the default, so that a nightly job cannot replace a whole backup with part of one.

## What was run

The tests in `e2e/rescue` lose three nodes of a cell of ten with and without group 0, four nodes of five, and a whole cell. Each takes under 11 s from founding to the end, with a few hundred keys.

On three cores, ten nodes with 40 groups held 2M seats and served 3,000 requests a second. Two nodes of a cell were killed, and a third two seconds later.
The survivors then hold every acknowledged write, so the checker can judge the history. It was valid, and so was the audit of the seats. Each row is one run of `e2e.WhileSelling`.

| The cell | The command took | From the third kill, with a pause of 2 s before the command | All replicas rebuilt |
|---|---|---|---|
| with group 0 | 3.4 s | 5.8 s | 7.5 s |
| without group 0 | 2.4 s | 4.6 s | 6.3 s |

Killed processes refuse connections at once, and machines that are off do not. With the lost nodes paused instead, and a few hundred keys, the command took 12.5 s, since each survey waits 3 s for them.
[review-of-recovery.md](review-of-recovery.md) has the other trials.

The simulator does not recover groups, since its checker takes any lost write for a failure.
