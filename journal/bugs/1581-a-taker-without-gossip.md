# B1581: slots wait if their taker's next leader has no gossip

A model found it in the simulator, while it traced [B1580](1580-a-giver-without-gossip.md). It costs only time, and it has not been shown on real processes.

**How it shows.** The taker's leader fails after the Pause. Its successor exchanges Raft's messages, but has had no gossip since before the handoff began. The slots are unserved until that node gets the map.

**Cause.** Maps spread only by gossip. A node takes no step of a handoff that it has not heard of, since it would send the slots' clients back to the giver.

**Fix.** Such a node now says why it refuses, and the mover's next step brings its own map. The node adopts that as it would one from gossip. This needs format level 13.

**What it leaves.** Gossip, steps and Raft use one port. If a node can neither open nor accept a connection, and has lost every link but Raft's, no step reaches it either. It would have to stop leading, or get the map over Raft's links. Neither was tried.

**Cost.** One step carries a map, until the refusals end.

**Tests.** `sim.TestSlotsServeThoughTheTakersNextLeaderHasNoGossip` now runs at level 13, where it fails without the fix, and passes with each of 20 seeds.
The simulator has a stand-in for the courier, so `cluster.TestAStepBringsTheMapToANodeThatHasNotHeardOfItsHandoff` tests the real one.
