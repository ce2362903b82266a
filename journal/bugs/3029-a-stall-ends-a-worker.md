# B3029. A stall of a second ended RQ's workers at a plain address

**Found by:** a model that tested the forwarder. Release 1.1.0 did not have it.

**How it showed.** Three workers used one node's plain address with the defaults, and the other two nodes paused for 1.3 s. Two workers exited, and a job was neither finished nor in its queue.

**Cause.** [B1028](1028-a-write-outlived-its-client.md)'s cure gave every write at a plain address an error after 0.8 s, so that no client would time out and resend at another node. A job queue takes any error as fatal.

**What has changed since.** With [tallies](../copies-at-the-leader.md), a leader refuses the copy of a write that it has seen. And nothing is sent for a client that has closed. So the early error is needed only where the node cannot see that its client has gone, and cannot tell the other nodes of the write either.

| Design | Job queues | Copies |
|---|---|---|
| Unlimited, as at the proxy | They outlast everything. | A client that resends after 3 s without closing runs its write twice, if its node is cut off or frozen. So does one whose close is stuck behind its input. The simulator shows both the cut and the stuck close. |
| A limit of 2.7 s | They die in any longer stall. | None of those gets through. |
| Unlimited unless gossip says that the node is in a minority | They die when the majority pauses or is down. | Gossip takes up to 3.5 s, so a cut of 3 s goes unnoticed. We built this first. |
| Leaders remember settled writes for minutes | They outlast everything, unless their writes are equal. | It costs 40 times the records, and the memory is still finite. |
| Drop the 0.8 s in database 0 too | The same as the last row here | It would take back a promise of the manual, and clusters below format level 13 have no tallies. |
| **Unlimited unless the volley is [unheard](../../spec/patience.md#a-job-queue-at-a-node)** | They outlast failovers, slow disks, and a majority that has paused or died. | Chosen. |

Whether a node is unheard is a fact that it can ask for. The machine of a paused node accepts a connection, that of a dead one refuses it, and only a cut or a loss of power is silent.

**What is left** is B3280. A job queue still gets an error if its own node is cut off for 1 s, or frozen for 2.7 s. So it does in a stall of 2.7 s while a machine of its cell has no power.
Take a node that is cut off for 10 s, and a write that arrives meanwhile. In one history its client waits. In another it resends at a second node after 3 s, and leaves its connection open. The copy runs, and is forgotten 3 s later.
When the cut heals, the node and the leader have the same state in both, so the write either fails the first client or runs twice for the second. `--patience unlimited` chooses the latter.

The node asks only its own cell, and believes a relay that accepts connections. So a copy that the early error used to stop can still run if a cut lies only between cells, or behind such a relay, and the client's close does not arrive. That is by reasoning. [B3282](3282-a-cut-hid-a-queues-close.md) was a wider hole in our first version.

**Measured.** With three nodes and packets really dropped, one node was cut off for 1.5, 3.2, 4 and 10 s, and again for 1.5 and 4 s after B3282. Six clients in database 1 had timeouts from 1 to 60 s, closed or did not, and resent at another node. No write ran twice. A client with no timeout had its reply after the other two nodes had paused for 12 s, and after they had been down for as long.

**Cost.** A node opens a connection to each of its cell's nodes twice a second, while a job queue's write is over 0.35 s old. The guard has about 120 more lines.

**Tests.** `sim.TestAJobQueueAtAPlainAddressOutlastsAStall`, `forward.TestAJobQueueAtANodeWaitsByDefault` and `resends.TestAJobQueueGetsNoErrorWhenOtherNodesRestartOrPause`.
That B1028 stays away is `sim.TestAJobQueuesWriteThatIsResentElsewhereRunsOnce`, with a planted bug. The seeded runs now let a job queue's clients resend elsewhere too.
