# B1581: slots wait if their taker's next leader has no gossip

**Open.** A model found it in the simulator, while it traced [B1580](1580-a-giver-without-gossip.md). It costs only time, and it has not been shown on real processes.

**How it shows.** The taker's leader fails after the Pause. Its successor exchanges Raft's messages, but has had no gossip since before the handoff began. The slots are unserved until that node gets the map.

**Cause.** Maps spread only by gossip. A node takes no step of a handoff that it has not heard of, since it would send the slots' clients back to the giver.

**Why it is left.** Gossip, steps and Raft use one port, and a node dials its missing gossip links twice a second. So a real node stays in that state only if it can neither open nor accept a connection, and has lost every gossip link but not Raft's.
To send the map along with a step would mend the simulator's case, but no step could reach such a node. It would have to stop leading, or get the map over Raft's links. Neither was tried.

**Test.** `sim.TestSlotsServeThoughTheTakersNextLeaderHasNoGossip` is marked.
