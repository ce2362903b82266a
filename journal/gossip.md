# Who is up, and who leads

## The problem

Any node must be able to tell a client who leads any group, within 2 s of an election, among 1,000 nodes that each use under 5% of
a core when idle. The map must reach them all too, and everything must mend after a split of any length. None of it has to be
right for an answer to be right: a wrong hint costs one redirection.

## Options

**hashicorp/memberlist**, the plan. We ran version 0.7.0 with its LAN settings, all members in one process on loopback and six cores,
changed one member's 100 bytes of metadata, and timed it until the last member had it, eight times. That program was not kept.

**Link-state flooding** (`internal/cluster/gossip`). Each node keeps TCP links to its cell and to the nodes 1, 4, 16… places away in the
map. It floods a numbered report about itself when that changes: its addresses, its links, the groups it leads. A node is up if a
chain of links reaches it. Measured the same way by `GOMAXPROCS=6 go test ./internal/cluster/gossip -run - -bench Spread -benchtime 8x`:

| Nodes | memberlist: all know all | one change reaches all | flooding: all know all | one change reaches all |
|---|---|---|---|---|
| 100 | 6.1 s | 0.58 to 0.78 s | 0.5 s | 0.012 s (mean) |
| 300 | 22.5 s | 0.72 to 0.96 s | 3.3 s | 0.089 s (mean) |

Neither got through 1,000 nodes in one process before we stopped it; six cores are too few, so that says nothing about either. The
machine was busy with other work during both. Forming is not an even contest: flooding starts from the map, and memberlist from
two seeds. memberlist idled at 0.06 to 0.12% of a core a node, which is plenty good.

## Why flooding

memberlist would probably have met the 2 s. Speed was the lesser reason. The greater ones:

- **One port and one kind of connection.** Gossip goes through the same hello, the same TLS and the same injected faults as Raft.
  memberlist needs UDP, with a shared key of its own to make and rotate.
- **It would not have saved much code.** Its metadata holds 512 bytes, too few for a node that leads hundreds of groups, and the map fits
  in no packet. Both would have needed our own versioning and fetching on top. It also forgets a member that has been dead for
  30 s, so a long split needs our own rejoining. The map already lists every node, which is half of what it is for.
- **Nobody speaks for another node.** There are no suspicions to refute, so a one-way split cannot make a node flap.

The price is about 500 lines of our own, and that each report crosses every link: about 7 copies for each node, not 1. So reports are
kept rare. A group's load is reported only when it has moved by 15% and by 100 requests a second, and an idle node sends one
heartbeat of a few bytes a second on each link.

At 1,000 nodes that price was too high ([scale.md](scale.md)): each copy was decoded from JSON and encoded again for each link, and nodes that were short of
time lost links, and so reported more. Now a report is encoded once, by its author, and only its first copy is opened. And each node has only its share
of 1,000 reports a second, after a burst of three. Among 1,000 nodes a new leader was known everywhere within 0.3 s of the first to know.

A node whose neighbours have all died is found by search: in each round, about three nodes of any connected part try a random node
that they cannot reach. That number does not grow with the cluster.
