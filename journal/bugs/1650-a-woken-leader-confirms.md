# B1650: a leader that wakes from a pause confirms an UNSUBSCRIBE too soon

This bug is open. A model that tested the fix of [B1600](1600-unsubscribing-dropped-messages.md) found it. Release 1.0 has it too.

**How it shows.** A channel's leader is paused until its successor has acknowledged a message. A subscriber then unsubscribes, and the old leader wakes. In 13 rounds of 15, the confirmation came without the message.

**Cause,** by reading. The listener takes one more round from a node that claims the slot as proof that all has come, but the claim is only that node's belief. The same happens if no source answers for 1.6 s while others publish.

**Why it is open.** To close such a subscriber did more harm: see [B1653](1653-closing-lost-celery-results.md). A linearizable read could give a place that the source must first reach. That needs a new reply between nodes, and was not built.

**Test.** `open.TestAWokenLeaderConfirmsAnUnsubscribe`, marked as expected to fail.
