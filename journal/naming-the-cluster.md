# Clients name their cluster

## The problem

If nodes were wiped and a start script ran `init` again, the second cluster served the first one's clients, and sold every seat again
([B3](bugs/03-a-second-cluster.md)). So did any cluster that took over a retired address ([B4](bugs/04-a-client-strays.md)). Both had marked tests.

## What failed

Nodes guessed. An empty one waited 1.5 s to be called before it let `init` found it, and a cluster stopped if it met an older one that missed nodes in its founders' places.
Those guesses went by addresses and clocks, and could be wrong both ways: nodes that are all wiped see just what new machines see. No further rule could help, since only the client knows which cluster it means.

## The choice

`init` draws an id, and clients give it. Deleting the guesses removed about 1,040 lines, tests included, and added 255.

| Question | Choice | Why not otherwise |
|---|---|---|
| Where does the id go? | In the password | It is the one thing that every Redis client sends on every connection |
| Who chooses it? | Nobody: it is drawn | With an id from the operator, a script can found twice under it |
| Which clusters need it? | The id's shape says so | A setting can be lost. Exempting loopback would exempt every sidecar and tunnel |
| Why has the URL a user? | Earlier releases refuse `app` | They take any password for the default user. In the prototype, five of nine clients were then served by the wrong cluster |
| Which error? | `READONLY`, without the right id | On `CLUSTERDOWN` go-redis was still asking the stray node 10 s later. Someone would paste a given id in |
| When is it checked? | At the login, and at the first command once the node has a cluster | A client can log in before `init`, and redis-cli goes on after a failed login |

## Running init again

At first a second `init` was refused unless it had `--id-file` or the URL. But a deployment's job runs again, and needs the URL each time. So if all the nodes
belong to one cluster, `init` prints its URL. My first version then waited its full two minutes for a cluster that had lost its majority, which
`TestClusterIsFoundedOnce` caught. It now waits 5 s. `--id-file` is still what keeps a job from handing out the URL of a second cluster.

## What remains

A second cluster gets no key, but its nodes are missing from the first until someone wipes them. A client that names no cluster can still stray into a dev cluster, or one founded before 1.0.
