# B65: three of five, two of them behind, needed over 6 s on long links

**Partly [open](../../docs/known-issues.md).** Found by the independent check of the promises.

It cost time, and no answer was wrong. It was what was left of [B35](35-two-laggards.md).

**How it showed.** Round trips take 250 ms, and there are 60 groups. Two nodes are cut off for 4 s under load, all five are killed, and those two return with one other.
In three runs the last group served 6.1 to 6.2 s after the start, and the Go client after 6.2 to 6.7 s. On `8d8a9ea` it was 22.5 s.

**The trace,** from a build of `6112ff9` that logged each step. Only one node has the log, so it must lead, and send each of the others 58 snapshots.

| Until | Took | What |
|---|---|---|
| 1.3 s | 1.3 s | The nodes connect and hear each other. Pre-votes and votes |
| 1.6 s | 0.25 s | The leader finds what the others lack, and begins all 116 transfers |
| 3.1 s | 1.5 s | New connections open, and the first snapshots arrive: 16 at a time for each receiver |
| 5.0 s | 1.9 s | **Three more waves,** at 3.7, 4.4 and 5.0 s. The last straggler arrives at 5.3 s |
| 5.4 s | 0.4 s | The snapshots are acknowledged, and the leader's first entry commits |
| 6.3 s | 0.9 s | A group whose preferred leader is up is **handed over at once**, and pauses again. The last serves at 6.6 s |

**Cause.** A leader sends up to 64 urgent snapshots at once, but a receiver reads only 16 (`bulksMax` in `internal/net/peer`). A transfer's window opens only as its chunks are acknowledged,
so one that waits for a place gains nothing meanwhile, and then holds the place for 2.5 round trips. A hand-over comes on top, before the requests that waited have been served.
With G groups behind and round trips of R, that is about 18 R + 2.5 R × (⌈G/16⌉ − 1): 6.4 s here. Larger snapshots make each wave longer.

**Fix.** The receiver counts bytes, as the sender does. From each sender it takes up to 64 bodies at once, of 32 MiB together, and two more of any size. A body pays for each chunk
before it is read, and goes on as one of the two if it cannot, so some always get to their end. Nothing is shared between senders any more.
And a group goes to its preferred leader only when it has served for 2 s; those used to count from its election.

**Tests.** `slow.TestThreeThatRestartWithTwoLaggardsServeInTime`, `peer.TestBodiesDoNotPileUpBehindAHungDisk`, `peer.TestTheBytesBehindAHungDiskAreBounded`,
`sim.TestAGroupThatWaitedForSnapshotsServesBeforeItIsHandedOver`. The outside auditor's case served after 4.5 s.

**Cost.** Behind a hung disk, up to 32 MiB of snapshots wait for each sender, in place of 14 of any size for all. The protocol is the same.

**Still open.** Since [B39](39-queues-feed-themselves.md), a new link's window takes a few round trips to open. The test took 4.2 to 4.7 s without that, and takes 4.3 to 5.6 s with it, so it is marked as failing sometimes.

**Review.** An independent review found no fault in the receiver's bound. It is for each sender, so a node with eight peers may hold eight times as much behind a hung disk.
Since a far link's window was made to open faster, the bug has not shown: the test passed 106 times of 106 on a busy machine, the 42 that were timed in 3.9 to 4.7 s, and the outside
auditor's case held with three seeds. The mark stays, as that leaves no time for a second election. The largest snapshot still takes 1.7 s on its way.

**Measured again,** 30 times on a busy machine: 3.8 to 5.1 s, with a median of 4.3 s, and one run over 5 s. So it has not gone, and the mark stays. It was not traced anew. By the figures above, what is left is
1.3 s to connect and elect, 0.25 s to find what the others lack, 1.7 s for the largest snapshot, 0.4 s for the first entry, and 0.25 s for the write: 3.9 s, or about 16 round trips, each of which needs the one before.

## Traced again

With [B121](121-jitter-and-snapshots.md) mended, the snapshots take 0.4 to 1.0 s, where the largest took 1.7. But the restarted leader's commit index is a few entries old, so its snapshots are too.
The last entries of all 60 groups, some MB in all, then go over a link whose window has yet to open. That takes another 1.3 s.

Three things were tried and dropped. Padding the link while the snapshots crossed gained nothing: the median of 25 runs was 4.3 s with it, and 4.2 s without. Nor did [the two steps tried for B37](37-slow-disks-and-links.md#two-more-steps-tried-and-dropped) show here. **It stays open.**

## One round trip fewer

A voter now [says with its vote what it lacks](../opening-a-term.md), so the snapshots begin a round trip sooner. In a simulated form of the case, the median stop of 20 seeds fell from 3.55 to 3.27 s.
That is 13 round trips, of which 3 are the snapshots' own time, and 2.5 the new connections'. The pre-vote, the vote, the first entry and the write take one each. The rest was not traced.
The test on real processes was not run again, and keeps its mark.
