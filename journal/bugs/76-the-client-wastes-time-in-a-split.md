# B76: the Go client wastes time in a split

**Partly mended.** No answer is wrong.

**How it showed.** In an outside audit's long split, one call of the Go client took 5.9 s, though no group stopped for over 4.75 s.

**Cause.** There are two. `MOVED` mended one slot's route, and put its sender in doubt so that `CLUSTER SLOTS` would mend the rest. But the small side of a split answers that too, with the leaders of before.
Its answer undid all of the sender's routes, which led to more redirections and more doubt.
And replies on a connection come in order, so a request that a node holds through one group's election holds up those for its other groups.

**Fix.** `MOVED` moves the whole group, and casts no doubt. A node that is silent or gives other errors is doubted as before.

**Still open.** The wait behind a held request, of up to 1.8 s at each node that a call tries. It needs a connection for each group that is in trouble, or replies out of order.

**Tests.** `client.TestOneRedirectionDoesForAGroupThoughTheSlotsAreStale`, whose 200 calls were redirected 200 times. `TestACallDoesNotWaitForAnotherGroupsElection` is marked as expected to fail.

**Cost.** When a node hands over many groups, each costs a redirection of its own.
The audit's case held before and after the fix (4.19 and 4.15 s), so it does not show which cause took the 5.9 s.
