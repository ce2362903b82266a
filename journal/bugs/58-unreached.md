# B58: a node that clients cannot reach kept its groups

**How it showed.** A node's peers reached it, but its clients did not: a firewall, or a wrong `--advertise-client`. A fifth of the groups took no request for as long as that lasted, and every signal but `tappet status` was green.

**Cause.** Who leads was decided by the links between nodes alone.

**Fix.** A probe from the peers would not do: they take another way than clients, and behind NAT may have none. But a client that cannot reach a leader asks another node, and is redirected.
So each frame says whether its sender has redirected a client to its receiver in the last second. A node that has heard that for 2 s on end, and has had no request, is *unreached* (`leading/clients.go`).
It hands its groups to the peers that said so, since clients reach those, and stands aside for 25 s or until a request comes. A group that it cannot hand over counts as stopped in every signal.
The Go client used to ask only for the slots; now, after a second of trouble, it also asks other nodes whether a waiting call's key exists.

An idle node is sent nobody. One request from anybody clears the count, so a client that is hostile, or whose own network is bad, can move only the groups of a node that nobody has used for 2 s.
A stranger, where there are passwords, is never redirected. It is all an ordinary hand-over, so no answer rests on it.

**What no node can tell.** In each pair, every node gets the same bytes at the same times.

- Most clients are cut off from a node, and one is not. Or all are well, and one hostile client plays the many. To move would let it move busy leaders at will, so they stay, unless it may write and says so outright ([below](#a-writer-is-believed)).
- Clients that are cut off only ask for the slots again, or reach no node at all. Or they are idle, and refresh their routes. Nothing moves, and the signals are green.
- A node is cut off from all clients, of which one is active. Or only that client's network is bad, and the others are idle. The first must be served, so in both the groups move.

**Still open.** If stock clients reach no node of one cell, nodes of other cells redirect them and could tell, but they exchange no frames with it. Its groups cannot be served, and only `tappet status` says so.
For the same reason a lone Go client in a cluster of many cells may too seldom ask a node of the right one.

**Tests.** `slow.TestANodeThatNoClientReachesKeepsNoGroup`; `sim.TestANodeThatClientsDoNotReachGivesWayToOneThatTheyDo`, `TestALeaderKeepsItsGroupsUnlessItIsUnreached` and `TestAnUnreachedLeaderThatMustStaySaysSo`;
`client.TestACallThatIsStrandedIsShownToAnotherNode`. `sim.TestACellThatNoClientReachesSaysSo` is marked as expected to fail.

**Cost.** A bit in each frame, within peer protocol 9, and a third connection from a Go client that is stranded. Groups stop for 2 s before they move, or 3 s if only Go clients want them. Only leading shows whether the fault is over,
so about once a minute some groups return and stop as long again. A client that ignores `MOVED` can move the leaders of an idle cluster.

**Review.** An independent review saw the new tests fail without the fix, and judged it better than none. It found:

- A Go client whose large command was slow to cross a thin network appealed to the peers alone, so a leader that it could reach would give way. Now it asks the leader too (`client.TestALeaderThatCanBeReachedIsShownTheStrandedCallToo`).
- go-redis and rueidis ask no other node for a key. With only them, a group was still stopped after 15 s, whether connections were refused or hung. That is open: `slow.TestANodeThatNoStockClientReachesKeepsNoGroup` is marked.
- In an idle simulated cluster, a reader that ignored `MOVED` twice a second changed its group's leader 7 times in three minutes, with no red signal. One that read every group drew them all to its node, until 30 s after it stopped;
  when that node was killed, all had leaders in 0.5 s, or 1.5 s with leases. One that changed its node every 3 s moved the leaders each time, and some leader said that it was unreached for 2 to 3% of the time.
  To slow that would slow the answer to a real fault as much, so it stays.

**Why those two stay.** A stock client whose connection hangs tells nobody until its own timeout, and then only asks for the slots, which names no node. That is the second pair above.
To take such questions for redirections would move the groups of every idle node whenever programs start, or a monitor polls. It needs other evidence, such as peers that reach every client address but one; that was not built.
A cell that no client reaches has nobody to hand over to, so only the signal could be mended. The word would have to come from other cells by gossip, and a client that ignores `MOVED` could then turn any idle cell red.

## A writer is believed

**How it showed.** The audit's Go client could not reach a node that other clients did, and its calls failed for as long as that lasted (P7, P45).

**Cause.** Nodes only guessed from redirections, and one request from anybody overruled the guess, in case the client was hostile. But a client that may write can delete every key, so nothing is gained by doubting it.

**Fix.** Once a leader has answered nothing in a second of appeals, not even `CLUSTER MYID` on a connection where nothing is held, the Go client adds `UNREACHED address` to them (`client/appeal.go`). Strangers and readers are refused it.
Any node passes it on by the peer port (`cluster/missed.go`), so it crosses cells. A node that has heard that for 1.5 s on end hands its groups to the peers that redirect to it, and rests as for any other fault.
Its groups count as stopped only if it has had no request for 2 s, so one client with a bad network turns no busy cluster red. Appeals are now paced for each node, or a second one that is out of reach would wait for the first.
No request takes a new way, so answers, pipelines and tokens are as they were. The guess stays, for clients that cannot speak.

**Tests.** `sim.TestANodeThatOneClientMissesGivesWayThoughOthersReachIt`, `TestACellThatIsMissedSaysSoUnlessOthersReachIt`, `TestAFewComplaintsMoveNothing`; `client.TestALeaderIsSaidToBeMissedOnlyIfItAnswersNothing`;
`slow.TestAClientIsServedThoughOnlyOthersReachTwoNodes` (3.8 s), `TestACellThatTheGoClientDoesNotReachIsNotReady`. The audit's three cases hold.

**Cost.** One more command, and one more purpose of a hello, on which an earlier build hangs up. One writer with a bad network can keep leaders off the nodes that it misses; they return about once a minute, and it waits 4 s again.
If it misses a majority, they may return sooner, as only a minority rests. A hostile writer can draw all groups to one node, or turn idle ones red.
The hand-over still needs a redirection from a peer of the leader, so among very many cells a lone client may wait longer.

**Tried for stock clients, and not kept.** They take a key only to the node that the slots name. So we had each node name itself for the slots of the one that was out of reach, to make them come and be redirected.
Where connections were refused, go-redis and rueidis were then served after 2.1 and 2.5 s. Where they hung, neither was in 5 s: each follows one redirection, and then waits. And the trial was told which node was out of reach.
A real node would have to do it for every idle leader, and a client that scans each master in the slots would then miss that one's keys, which is a wrong answer.
Two other ways were not built. To forward requests would not help those two, which send none to forward. A probe by the peers would find a wrong address but no firewall, and would shun a sound node behind NAT.
