# B1614: a pop that committed after its client had timed out lost its item

**How it showed.** A model that tested job queues paused both followers for 9 s, under a backlog. Each of Sidekiq's ten threads left its `BRPOP` after 7 s, and ten jobs never ran. A paused Valkey loses jobs in the same way.

**Cause.** The leader had logged the pops before it could know of the pause. They committed when the majority was back, and by then the forwarder had forgotten them.

**Fix.** Whoever holds a reply that no client can get [gives its items back](../../spec/giving_back.md). [The decision](../pops-in-an-outage.md) has the other designs, and the figures.

**Test.** `queues.TestAPopThatCommitsTooLateGivesItsItemsBack`, `TestAPausedNodeGivesNoItemToAClientThatLeftMeanwhile`, `forward.TestTheItemOfAPopWhoseClientTimedOutReachesItsNextPop` and `sim.TestWorkersThatHangUpInAnOutageLoseNoJob`.

**Cost.** The item comes back by a write of its own, so later items can pass it, and a key that was deleted meanwhile is created again. A client that hangs up while it waits at a forwarder costs two small writes.

**What is left** is [B1821](1821-a-reply-is-lost-on-its-way.md).
