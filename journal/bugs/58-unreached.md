# B58: a node that clients cannot reach kept its groups

**Partly [open](../../docs/known-issues.md).** Found by an independent review of `8d8a9ea`.

**How it showed.** A node's peers reached it, but its clients did not: a firewall, or a wrong `--advertise-client`. A fifth of the groups took no request for as long as that lasted, and every signal but `tappet status` was green.

**Cause.** Who leads was decided by the links between nodes alone.

**Fix.** A probe from the peers would not do: they take another way than clients, and behind NAT may have none. But a client that cannot reach a leader asks another node, and is redirected.
So each frame says whether its sender has redirected a client to its receiver in the last second. A node that has heard that for 2 s on end, and has had no request, is *unreached* (`leading/clients.go`).
It hands its groups to the peers that said so, since clients reach those, and stands aside for 25 s or until a request comes. A group that it cannot hand over counts as stopped in every signal.
The Go client used to ask only for the slots; now, after a second of trouble, it also asks other nodes whether a waiting call's key exists.

An idle node is sent nobody. One request from anybody clears the count, so a client that is hostile, or whose own network is bad, can move only the groups of a node that nobody has used for 2 s.
A stranger, where there are passwords, is never redirected. It is all an ordinary hand-over, so no answer rests on it.

**What no node can tell.** In each pair, every node gets the same bytes at the same times.

- Most clients are cut off from a node, and one is not. Or all are well, and one hostile client plays the many. To move would let it move busy leaders at will, so they stay.
- Clients that are cut off only ask for the slots again, or reach no node at all. Or they are idle, and refresh their routes. Nothing moves, and the signals are green.
- A node is cut off from all clients, of which one is active. Or only that client's network is bad, and the others are idle. The first must be served, so in both the groups move.

**Still open.** If clients reach no node of one cell, nodes of other cells redirect them and could tell, but they exchange no frames with it. Its groups cannot be served, and only `tappet status` says so.
For the same reason a lone Go client in a cluster of many cells may too seldom ask a node of the right one.

**Tests.** `slow.TestANodeThatNoClientReachesKeepsNoGroup`; `sim.TestANodeThatClientsDoNotReachGivesWayToOneThatTheyDo`, `TestALeaderKeepsItsGroupsUnlessItIsUnreached` and `TestAnUnreachedLeaderThatMustStaySaysSo`;
`dispatch.TestACallThatIsStrandedIsShownToAnotherNode`. `sim.TestACellThatNoClientReachesSaysSo` is marked as expected to fail.

**Cost.** A bit in each frame, within peer protocol 9, and a third connection from a Go client that is stranded. Groups stop for 2 s before they move, or 3 s if only Go clients want them. Only leading shows whether the fault is over,
so about once a minute some groups return and stop as long again. A client that ignores `MOVED` can move the leaders of an idle cluster.

**Review.** An independent review saw the new tests fail without the fix, and judged it better than none. It found:

- A Go client whose large command was slow to cross a thin network appealed to the peers alone, so a leader that it could reach would give way. Now it asks the leader too (`dispatch.TestALeaderThatCanBeReachedIsShownTheStrandedCallToo`).
- go-redis and rueidis ask no other node for a key. With only them, a group was still stopped after 15 s, whether connections were refused or hung. That is open: `slow.TestANodeThatNoStockClientReachesKeepsNoGroup` is marked.
- In an idle simulated cluster, a reader that ignored `MOVED` twice a second changed its group's leader 7 times in three minutes, with no red signal. One that read every group drew them all to its node, until 30 s after it stopped;
  when that node was killed, all had leaders in 0.5 s, or 1.5 s with leases. One that changed its node every 3 s moved the leaders each time, and some leader said that it was unreached for 2 to 3% of the time.
  To slow that would slow the answer to a real fault as much, so it stays.

**Why those two stay.** A stock client whose connection hangs tells nobody until its own timeout, and then only asks for the slots, which names no node. That is the second pair above.
To take such questions for redirections would move the groups of every idle node whenever programs start, or a monitor polls. It needs other evidence, such as peers that reach every client address but one; that was not built.
A cell that no client reaches has nobody to hand over to, so only the signal could be mended. The word would have to come from other cells by gossip, and a client that ignores `MOVED` could then turn any idle cell red.

## Tried and undone: believing a writer

The audit's Go client cannot reach a node that other clients do, and its calls for that node's groups fail for as long as that lasts (P7, P45). A client that may write can delete every key, so it seemed that nothing was gained by doubting it.
In `41a8027` the Go client told other nodes when a leader had answered nothing for 2 s. They passed that on, and the leader handed its groups over. The audit's case then held, in 3.8 to 4.0 s.

An independent AI model that tested that fix found three new bugs on real processes, none of them a wrong answer:

| | With the fix | Before it | With the model's mend |
|---|---|---|---|
| Writers that between them miss three of five nodes: changes of leader in 67 s, for 20 groups (P35) | 114 to 548 | 0 | 38 to 61 |
| Clients that only fill their own uplink, or lose half their packets: changes of leader (P35) | 31 to 154 | 0 | 8 to 22 |
| A slow leader, while one client is firewalled from its cell: time to give way (P34) | 12.6 to over 30 s | 0.8 to 2.3 s | 1.9 s, and once 25 s |

With the mend, clients that miss different nodes starved again, and one that reached a single node waited 6 s. The model would have kept it even so, as calls that fail for good are worse than changes of leader.
We undid it. The old bug harms only the client whose network is broken, and the new ones let any such client, or a hostile writer, move everybody's leaders.
Where two clients reach no node in common, no choice of leader serves both. Only forwarding would, and that is a feature which was never built.

**Tried for stock clients, and not kept.** They take a key only to the node that the slots name. So we had each node name itself for the slots of the one that was out of reach, to make them come and be redirected.
Where connections were refused, go-redis and rueidis were then served after 2.1 and 2.5 s. Where they hung, neither was in 5 s: each follows one redirection, and then waits. And the trial was told which node was out of reach.
A real node would have to do it for every idle leader, and a client that scans each master in the slots would then miss that one's keys, which is a wrong answer.
Two other ways were not built. To forward requests would not help those two, which send none to forward. A probe by the peers would find a wrong address but no firewall, and would shun a sound node behind NAT.


**What was kept.** An independent AI model that tested the undoing found one part that stands alone. Appeals are paced for each node, or a second one that is out of reach waits for the first.
A lone Go client that missed three of five nodes had waited over 5 s in 6 runs of 6, and now took 3.1 to 3.4 s (`dispatch.TestAnAppealForOneLeaderDelaysNoneForAnother`).
`slow.TestAClientIsServedThoughOnlyOthersReachTwoNodes` is marked.

## What is open now

Leaders no longer move for clients at all, because clients that ignored `MOVED` could draw every group to one node. The Go client and the proxy go round such a leader, through another node's plain address.
A stock cluster client cannot, so it gets no answer for that leader's groups for as long as the fault lasts. The attempts above show why no node can tell, or help. `slow.TestAStockClusterClientIsServedThoughItCannotReachALeader` is marked.
