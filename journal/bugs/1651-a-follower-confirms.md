# B1651: a follower that stands in confirms an UNSUBSCRIBE too soon

A model that tested the fix of [B1600](1600-unsubscribing-dropped-messages.md) found it. The script passes on release 1.0.

**How it shows.** A proxy cannot reach a channel's leader, and so listens at a follower. A subscriber that leaves just after a message was acknowledged never gets it, in 50 tries of 50. One that waits for 0.3 s does.

**Cause.** The follower answered the last round before it had learnt of the commit.

**Fix.** That of [B1650](1650-a-woken-leader-confirms.md). The read reaches the leader by the detour, and the listener asks the follower every 20 ms until that has got as far.

**Test.** `sim.TestAFollowerConfirmsNoUnsubscribe`, which catches the bug when it is planted.

**Cost.** Such an `UNSUBSCRIBE` waits until the follower hears of the commit.
