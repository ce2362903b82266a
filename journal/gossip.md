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

## Gossip that fed itself

With many nodes on one machine, each doubling cost 4 to 6 times the CPU, and 300 nodes did not form on five cores. A node that is short of CPU keeps changing its groups' margins. Each change was a report,
and each report cost every node a message on every link, a decoding of JSON, and several walks over all nodes.

Every node must hear of every other once, so forming cannot cost a node less than in proportion to the cluster. All else can be bounded for each node, at any size:

1. **Batches grow with the cluster.** The gap after a message is 250 µs for each node, from 20 to 250 ms, and a node's links share their instants. Its view is rebuilt no more often. A quiet cluster still passes news on at once.
2. **Only urgent news has the whole share.** That is a change of links or of leaders, or a group that is worse off than was said. Measurements and recoveries share 100 reports a second. A margin that flaps is then held at its worse value.
3. **A link opens with a digest,** and no longer with every report both ways.
4. **Reports travel as fields in order** (`fields.go`), and buffers and the table of leads are used again. The search for who is up uses a set of bits.
5. **An idle turn no longer wakes Go's monitor** to read its thread's CPU time. The monitor's part of an idle node's profile fell from 20% to 7%.

With a fake clock and pipes, while every node's margin changes at random (`go test ./internal/cluster/gossip -run KeepFalling -v -nodes N`), each node's cost for a second was as follows. This has only the first three changes.

| Nodes | 50 | 100 | 200 | 400 |
|---|---|---|---|---|
| Before | 5.3 ms, 101 kB | 13 ms, 263 kB | 21 ms, 550 kB | did not end in 100 s |
| After | 4.4 ms, 98 kB | 5.3 ms, 142 kB | 4.8 ms, 149 kB | 4.7 ms, 152 kB |

**We then thought that 1,000 would form, and were wrong.** On 28 cores they had not after 85 s, and had taken 113 GB. Raft had 9% of the profile. JSON had 16%, fresh memory for garbage 16%, the buffers of messages 11%,
and the search for who is up 6%. With 1,000 processes every cache is cold, which one process with a fake clock does not show. The fourth change followed from that.

Real processes, with two groups a node, on three cores that builds also used. Each is one run, and the figures are for one node, from the start of `tappet init` to its end. Bytes are all that crossed loopback.

| Nodes | 25 | 50 | 100 | 200 |
|---|---|---|---|---|
| Before: seconds; CPU seconds; kB | 0.9; 0.08; 163 | 1.8; 0.10; 384 | 6.0; 0.15; 1,911 | 45; 0.56; 11,372 |
| With all but the fourth change | | | 7.8; 0.17; 1,912 | |
| With all | 1.2; 0.06; 98 | 2.4; 0.09; 210 | 4.2; 0.10; 481 | 17; 0.23; 1,959 |
| Idle before: share of a core; kB a second | 2.3%; 19 | 1.7%; 19 | 1.9%; 17 | never idle; 253 |
| Idle with all | 1.4%; 19 | 1.5%; 19 | 1.4%; 18 | 1.3%; 15 |

The first row ran under `perf`. At 200, idling alone takes nearly all of the three cores. What is left of an idle node's cost is Raft's ticks and heartbeats ([idle.md](idle.md)).

### A thousand nodes on one machine

They had 28 cores to themselves, and two groups each. These are single runs, with `--memory-bytes 64MiB`.

| | `tappet init` | Each node until then | Memory in all |
|---|---|---|---|
| 600 nodes | 8.9 s | 0.29 CPU seconds, 3.6 MB | 26 GB |
| 1,000 nodes | **stopped after 28 s,** for memory | | over 85 GB |
| 1,000 nodes with `GOGC=50` | 54 s | 1.4 CPU seconds, 17 MB | 31 GB at most |

The last then idled at 1.9% of a core and 20 kB a second for each node. It served 5,000 requests a second for 10 s, with a valid history, no failure and a write p99 of 26 ms.
When a node was killed, eight others had all named new leaders within 1.1 s.

**The default pacing of the collector was [traced later](thousand-by-default.md).** At the time we only guessed. By reading, `node/heap.go` counts garbage for each of its wake-ups, not for each second. A starved node would then overrate its garbage, and ask the kernel for that much memory ahead of time.

Forming still saturates the machine at this size. The largest parts of its profile were gossip's links (26%), decoding and encoding the map (18%), and the collector (17%). Each node seems to decode the map several times as it is founded.
