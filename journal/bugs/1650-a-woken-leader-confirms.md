# B1650: a leader that wakes from a pause confirms an UNSUBSCRIBE too soon

A model that tested the fix of [B1600](1600-unsubscribing-dropped-messages.md) found it. Release 1.0 has it too.

**How it shows.** A channel's leader is paused until its successor has acknowledged a message. A subscriber then unsubscribes, and the old leader wakes. In 13 rounds of 15, the confirmation came without the message.

**Cause.** The listener took one more round from a node that claimed the slot as proof that all had come, but a claim is only that node's belief. It also gave up after 1.6 s, though others might be publishing on the far side of a cut.

**Fix.** A linearizable read now says where the slot's messages end, and the subscriber stays until the listener has heard that far, however long that takes. See [the rule](../../spec/subscriptions.md#leaving) and [the choices](../subscriptions.md).

**Tests.** `sim.TestADeposedLeaderConfirmsNoUnsubscribe` and `TestAnUnsubscribeWaitsOutACut`, each of which catches one half of the bug when that is planted. `publishing.TestALeaderThatWakesFromAPauseConfirmsNoUnsubscribe` replaces the tester's script.

**Cost.** An `UNSUBSCRIBE` takes one more read, and waits out an outage of its channel's group, with the commands behind it. The bug remains while a leader of release 1.1 is running.
