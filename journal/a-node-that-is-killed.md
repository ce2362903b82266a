# A write whose node is killed

This page says how [B1841](bugs/1841-a-copy-outruns-its-warning.md) was first fixed. [Tallies](copies-at-the-leader.md) have since replaced this design, whose code is in `f3c48967`.

## The problem

When a node is killed, the kernel closes its clients' connections, and redis-rb resends at another node within a millisecond. [The witnesses](copies-at-another-node.md#witnesses) know of the write, but warn only after 0.5 s.
They also knew only the first write of each volley. That is enough after a timeout, but ioredis resends just what is unanswered when its connection breaks.

## Why some timing must be assumed

Suppose that the network may delay anything. A copy can then reach the second node before any other sign of the death. That node, and the group's leader, see just what they would if the first node were alive and an honest caller had made an equal write.
So a cure that assumes nothing must hold each write while another node has an equal one unanswered, until that node speaks again. A busy counter would wait for that all day, on a healthy cluster.
A cure that costs a healthy cluster nothing must therefore have the news of the death arrive first.

## Options

We built the last row. The second rests on the measurement below, and the others on reasoning.

| Design | Why not |
|---|---|
| Tell every node of every write, or check at the leader, and hold an equal write for a word from the first node | It is the only exact one, and has the wait above. It also costs a frame to every node in each turn, or a confirmation of every write. |
| Hold writes when any connection from a peer ends | Those connections are older than the clients', so they end last, up to 100 ms later. |
| Have the witnesses warn at once, and hold nothing | It covers only clients that pause before they resend. |
| Keep the clients' sockets open in a second process, so that a death looks like a freeze | Stopping a container kills both, and every connection would have to be passed to it. |
| **A connection that ends first, a hold of 0.2 s, and a testimony** | Chosen. |

## The order in which connections end

We killed a process that had many connections on loopback, on Linux 7.3, three times for each row. They always ended from the highest descriptor down. With a duplicate above the others, the oldest connection always ended first.

| Connections | From the first end to the last |
|---|---|
| 100 | 1.1 to 1.8 ms |
| 1,000 | 12 to 18 ms |
| 5,000 | 80 to 101 ms |

Linux does not document that order, so a test checks it. The end then has one hop to make, while the copy needs a way to the client and another back.

## What shaped the rest

- **The loop asks the kernel itself,** once in a turn that has a write. The goroutine that reads the lifeline may run later than the loop.
- **A lifeline is not the connection for announcements.** A node drops that one if it has no room for 5 ms, or when it chooses another witness, and neither is a death. A lifeline counts only after its first frame, since a call to a frozen node is given up half open.
- **The hold has a fixed length.** To end it at the first testimony, a node would have to know who the witnesses were, and that this one had seen every frame.
- **The ledger has numbered lines.** A table by hash would cost each witness two searches for each write. A mark of how far all is answered would be held back by one slow write.
- **A line is struck 0.1 s after its reply.** A node that dies with unread input resets the connection, which can destroy replies on their way.
- **The first write of a volley has no line.** Every push of Sidekiq's begins with the same write, and only the input behind that tells them apart.

## What it measured

Thirty threads of redis-rb 4.8, and five connections of ioredis 6.1 with eight callers each, wrote through HAProxy to five nodes. Five of the threads shared one counter, and all other writes were unique.
One node was killed. There were four runs of each build, side by side on three busy cores.

| | Before | After |
|---|---|---|
| Unique writes of redis-rb that ran twice | 5, 3, 4, 4 | 0, 0, 0, 0 |
| Those of ioredis | 0, 7, 0, 0 | 0, 0, 0, 0 |
| `UNCERTAIN` for unique writes of redis-rb | 0, 0, 0, 0 | 3, 2, 2, 4 |
| For those of ioredis | 0, 0, 0, 0 | 0, 8, 0, 0 |
| For the counter | 0, 4, 3, 12 | 2, 0, 8, 4 |
| redis-rb's slowest call, in seconds | 0.28, 0.43, 0.44, 0.42 | 0.70, 0.40, 0.34, 0.42 |

In most runs ioredis probably had no connection to that node. In one run with SIGTERM, no client got an error, and nothing ran twice.

Each part is needed by itself. Without the duplicate descriptor, `resends.TestWritesThatAreResentTheMomentTheirNodeDiesRunOnce` ran writes twice in three runs of three. Without the hold, the simulator does.

A lone write costs the rule no more than before: three million took 0.74 to 0.81 s of CPU time before, and 0.72 to 0.77 s after, in `BenchmarkOneWriteAtATime`.
A write in a pipeline of 16 costs about 85 ns more, at its node and both witnesses together: 300,000 rounds of `BenchmarkAnAnnouncedPipeline` took 0.48 to 0.60 s before, and 0.93 to 1.00 s after. These are three runs each on an overloaded machine.
A volley that lasts for over 1.2 s, as on a busy shared connection, now has frames throughout, as shorter ones always had.
