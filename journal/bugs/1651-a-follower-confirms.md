# B1651: a follower that stands in confirms an UNSUBSCRIBE too soon

This bug is open. A model that tested the fix of [B1600](1600-unsubscribing-dropped-messages.md) found it. The script passes on release 1.0.

**How it shows.** A proxy cannot reach a channel's leader, and so listens at a follower. A subscriber that leaves just after a message was acknowledged never gets it, in 50 tries of 50. One that waits for 0.3 s does.

**Cause,** by reading. The follower answers the last round before it has learnt of the commit.

**Why it is open.** It needs the same cure as [B1650](1650-a-woken-leader-confirms.md), which was not built.

**Test.** `open.TestAFollowerConfirmsAnUnsubscribe`, marked as expected to fail.
