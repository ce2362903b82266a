# B76: the Go client wasted time in a split

Found by an outside audit.

No answer was wrong.

**How it showed.** In an outside audit's long split, one call of the Go client took 5.9 s, though no group stopped for over 4.75 s.

**Cause.** There are two. `MOVED` mended one slot's route, and put its sender in doubt so that `CLUSTER SLOTS` would mend the rest. But the small side of a split answers that too, with the leaders of before.
Its answer undid all of the sender's routes, which led to more redirections and more doubt.
And replies on a connection come in order, so a request that a node holds through one group's election holds up those for its other groups.

**Fix.** `MOVED` moves the whole group, and casts no doubt. A node that is silent or gives other errors is doubted as before.

Once a connection has owed an answer for 300 ms, and for longer than the node's usual pace, each other group that has calls on it gets a connection of its own, a *lane* (`client/lanes.go`).
The calls move there, a write with the token that it had, as they would to a new leader. Lanes are used until nothing at that node has been held for 3 s.
They are opened one at a time, and a call moves only when the node has answered on its lane. So a node that is paused or far away costs one more connection, and no call's place, unless it still has lanes from before.

**Tests.** `dispatch.TestOneRedirectionDoesForAGroupThoughTheSlotsAreStale`, whose 200 calls were redirected 200 times. `TestACallDoesNotWaitForAnotherGroupsElection`,
`TestAWriteKeepsItsTokenAndItsTurnAsItChangesLanes` and `TestLanesAreBounded`.

**Cost.** When a node hands over many groups, each costs a redirection of its own.
A call still waits those 300 ms, or up to twice as long as the node's recent answers took, and then for its lane. There are up to 64 more connections to a node, which close when they have been idle for a minute or two.
A disk that stalls looks the same, so its calls are sent a second time. A write that has moved can no longer end as *not done*.
The audit's case held before and after the fix (4.19 and 4.15 s), so it does not show which cause took the 5.9 s.

**Review.** An independent review read the first fix for redirections that go round for ever, now that they cast no doubt. A node that is cut off names each voter beyond it in turn, so none does.

A second review read the lanes for a write that applies twice, an untrue *not done*, a session out of order, a connection that is not checked, and a hang in `Close`, and found none: a call moves as it does to a new leader. But they did harm in two cases.

- *A thin network.* A large value looked like a held request, so all were sent again, side by side, and too slowly for any to arrive before its connection was given up. Of 32 writes that took 16 s in turn, 24 were unknown after 30 s.
- *Overload with stalls.* Lanes escaped the shared connection's limit. A stand-in node at twice its capacity, with a stall of 450 ms in every 1.5 s, answered 14% fewer calls.

Now a connection does not count as held while a request of over 4 KiB is its oldest, a reply is arriving, or it is overloaded; and so large a request takes no lane (`TestNoLaneIsOpenedWhereItWouldDoHarm`).
In those cases calls wait behind a held request as they used to. A stall that comes before an overload is seen still opens lanes: in one run of five at twice the capacity, 1.5% of the calls then ended as unknown.
Below capacity, stalls made 4 to 7% more requests, and up to three times the wait at the 99th percentile. A lane that is still open keeps the patience that it last learned, so its calls may be up to 2.5 s late in leaving a node that has failed.
Torture took a lane's first question for a request that had come late; it no longer does.
A third review read these mends, and torture's stricter count of late writes, and found nothing.
