# B1580: slots were unserved while their giver had no gossip

The simulator's random runs twice found a moving slot unserved for over 5 s. Those seeds were lost, so a model played 672 scripted handoffs, in which the giver, the taker or the controller lost its gossip at each stage.
It saw three ways to miss the 5 s. None was shown on real processes, and which of them the second lost seed met is not known.

**The first was a fault of the simulator's.** A node that was both controller and giver handed slots to a taker that had not heard of the handoff, and the two then sent clients to each other.
A real node takes no step of such a handoff, so the giver goes on serving. The simulator's stand-in lacked that rule. Both now ask `View.HasHeardOf`.

**The second was the store's.** The taker was in another cell, and its leader died after the Pause. The giver never learnt of the next one.

**Cause.** A mover knew the taker's leader only by gossip. It asked other nodes to pass its steps on to that dead node, and it asked none that gossip called down.

**Fix.** A node that passes a step on sends it to the leader that its own replica knows. If gossip calls most of the taker's nodes down, the mover tries them all.

**The third** is [B1581](1581-a-taker-without-gossip.md).

**Tests.** `sim.TestSlotsServeThoughOnlyTheirGiverHasHeardOfTheHandoff` and `sim.TestAGiverWithoutGossipFindsTheTakersNextLeader`.

**Cost.** When a taker's majority returns, the mover may be waiting for one of its dead nodes, for up to 2.5 s, or 5 s with a large part. The protocol is the same.
