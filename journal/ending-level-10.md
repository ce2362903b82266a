# Ending format level 10

## The problem

At level 10 a message was not logged, so a failover could lose it with no sign ([B1301](bugs/1301-messages-lost-before-an-upgrade-is-finished.md)). No fix could reach the nodes of 1.0, and the one that we tried lost Celery's tasks.
Serving that level also took 27 tests of the level in 16 files. Most unit tests of `command` ran at it by default, which we learnt only when we deleted it: two of them expected a refusal that no user at level 11 gets.

So a release now serves at its own level and the one before, as etcd's do. But what users have stored must still open, and two situations look the same to a node that starts on a directory of level 10:

- The whole cluster has been stopped, and all its nodes are getting the new build. The node should go on.
- Its operator has begun a rolling restart, and has not noticed that 1.1.0 must come first. The node must leave the way back open.

Its first write closes that way, because it writes the forms of level 11, and must therefore mark the directory as one of that level.

## The options

We built only the last. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Ask the peers once, and exit if one is old | It misses peers that are down, and start later with the old build. And if all machines restart within a few seconds, the first would exit for nothing. |
| A flag, or a command that converts a directory | It is one more step, and it does not stop anyone from converting one node of five. |
| Wait for every node | One dead machine would keep the data shut for ever. |
| Wait for a majority | Three quick nodes would shut out two that are about to start with the old build. |
| **Wait for every node, or for 30 s with a majority and no old peer in reach** | Chosen. |

## How it works

`placement.Decode` reads an older map as one of level 11, so no other code knows of level 10. A node whose saved map was raised in that way calls its peers four times a second, before it opens its store ([muster.go](../internal/cluster/muster.go)).
Nodes pass on whom they know to be waiting, since their addresses may all have changed. A welcome from a node that has gone on ends the wait too. The node then saves the raised map, which 1.0 refuses, and the controller stores it in group 0, so that a step back to 1.1.0 cannot lower the level again.

A node of 1.1.0 at level 10 turns this build away just as 1.0 does. It gets its own message, since the cure is `upgrade finish`.

The wait protects only the way back. No answer depends on it: a node at level 10 takes no connection from this build, and this build takes none from 1.0.
A node of 1.1.0 that was down meanwhile is like any node whose map is behind, and it reads both forms. We tried that by hand with five nodes of 1.0: three went on after 30 s, a fourth came back with 1.1.0 and was raised, and the fifth, with 1.0, was turned away until it had this build.
That showed one gap. The fourth and the fifth had connected while both were at level 10, and kept those connections. So a node of 1.0 can be sent entries of level 11, and then it is only that level's design, of forms which 1.0 refuses, that protects its replicas. It takes two different wrong builds at once.

The check of a directory's format had to move before the wait. Otherwise a directory that is too old to open would have had its map rewritten first.

## What stays

A review listed three more paths as being only for old programs: the doubt about a single node from before 1.0, the file `stopped`, and retry records with the old fingerprint.
All three read what formats 5 and 7 have stored. Without them, an old copy of a node could serve, a second cluster could revive, and a repeated token would be told that nothing was applied. So they stay.
The checks that refuse the `backup`, `restore` and `recover` of 1.0 stay too, as those commands would do harm.

## Tests and cost

`releases.TestClustersOfEarlierReleasesAreUpgraded` builds 1.0.0 and 1.1.0 from the repository's history, and skips in a copy that lacks it. It takes a cluster of 1.1.0 to this build, back, and there again under checked load, with no failed request.
It also takes one of 1.0.0 through 1.1.0, trying this build too early at both steps, and one by a stop. That took 88 s on three cores, of which 55 s were the builds.
The archives in `testdata` now have every format of directory and backup that a release has written.

A running cluster of 1.0.0 now needs two rolling restarts. A single node has no peer to wait for, so its first start with this build is final.
