# B1411: three kinds of slow subscription did not catch up

**How it showed.** A model that tested publishing paused a node for 150 ms while a `SUBSCRIBE` waited behind another. It missed a message, and stayed connected.

| Cause | Fix |
|---|---|
| Once a connection had run a transaction or a script, its time in the pipeline never counted again. | It counts from that request's reply. The tester's script missed 5 of 5 before, and none after. |
| The hub had dropped the message to make room, and did not say so. | It says so, and the subscriber is closed. |
| The channel has another subscriber at that address, so nothing is repeated. | Each waiting subscription keeps its own copies, which go to its connection alone. |

**Tests.** `front.TestAHubSaysThatItCannotRepeatAll` and `pubsub.TestASlowSubscriptionEndsIfItsLeaderCannotRepeatAll`, and `publishing.TestASlowSubscriptionCatchesUpThoughItsChannelHasAnother`.

**Cost.** A slow subscription is closed if its node has had over 8 MiB of messages meanwhile, of which one was for its slot.
All the subscriptions that wait at one address keep 8 MiB of copies at most. Beyond that, one begins with its confirmation, as in Redis.
