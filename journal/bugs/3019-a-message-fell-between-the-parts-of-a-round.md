# B3019: a message fell between the parts of a round

**How it showed.** A model that checked a record of clients' requests found it. In a planned restart, a subscriber silently missed 2 to 20 acknowledged messages, if other clients of its address were subscribing meanwhile. Its connection stayed open.

**Cause.** A listener sends one round as several commands, and the hub sends live messages between its answers. The listener drops a new source's live messages until the whole round is answered, since the replay is meant to have them.
But the repeats for other subscriptions came after the replay. A message that was applied between the two was in neither, and the round's last progress then passed over it.

The simulator answered the replay and the repeats at one instant, because the division into commands was in package `listen`, which it does not run.

**Fix.** The replay is the last part. The division is now `pubsub.Round.Parts`, which both `listen` and the simulator use, and the simulated hub waits for up to 50 ms between parts.
Only the listener changes, so it works with hubs of any release, and it costs nothing.

**Test.** `sim.TestNoMessageFallsBetweenThePartsOfARound`, with the old order as a planted bug. The first three versions of that scenario passed with the bug.
With one group of data there is no other slot to repeat. With idle groups, the hub tells no progress for them, so no repeat is asked for. A cut of the leader brought on a snapshot, whose gap rightly closed the subscriber.
