# Founding a cluster exactly once

## The problem

A new Raft group starts as five empty voters. So does a group whose disks were wiped, if its nodes are allowed to think that it is new:
three of them would elect a leader and tell customers that every seat is free. A `--bootstrap` flag left in a service file does exactly
that, and so does a deployment script that runs `init` twice.

## Options

These were reasoned about, not measured.

- **A flag on `serve`.** It is still there on the day that the disk is replaced.
- **`init` writes a marker to each disk.** A delayed or repeated message can write it again after a wipe.
- **Anyone who gets version 1 of the map may found.** A wiped node gets version 1 from its peers if nothing has changed since.
- **Tie the right to found to one process.** Chosen.

## How it works

Each process draws a nonce, which it shows only if its directory is empty, and no later process can have. `init` asks every node for its nonce, gives up
unless all have one, and puts them into version 1 of the map. A process creates voters only if it is handed version 1 with its own
nonce. That proves that the map was made during this process's life, so no earlier life of the node can have promised anything to this
cluster. Every other process joins empty, as a learner. The map may therefore travel by any route, any number of times.

One trap followed. A slow founder that heard of version 2 first would join empty, and if three of a cell did, their groups would never
start. So the map is not changed until every group has been seen with a leader.

Founders that died in the middle of `init` used to leave groups that never started. So `init` now reserves each directory first, and the right to found
stays with that until its first vote ([B44](bugs/44-two-inits.md)).

## Getting a name back

A wiped node knows only its flags. With `--join` it asks to replace the node of its name ([identity.md](identity.md)). Without, it need only wait: its neighbours
keep dialling, their hello names the node that they want, and it asks them in return. A directory that has data but has lost its record
gets back the id that its store names, and may never found or join under a new name.

A wiped node that a survivor has reached shows `init` that cluster's nodes, and `init` goes on only if it has found an empty node at each one's peer address.
At first such a node refused until it was restarted, so nodes that were wiped in turn could not be founded again. Forgetting the survivor after some seconds
would be shorter, but then a pause or a reboot of the survivors would let a second cluster in.
The call alone ends its right to found any other cluster. At first only the answer to its own call did, but that can wait 5 s behind a silent seed, and `init` waits 1.5 s.

`TestOnlyTheProcessThatWasSeenEmptyFounds` and `TestClusterIsFoundedOnce` hold this; the second wipes three nodes of five and runs `init` again.
