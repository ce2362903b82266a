# B1211: slow subscriptions had a busy channel's messages sent again and again

**How it showed.** Found by a model that tested the fix of B1121. Subscribers came and went on channels with a busy one's tag. After a pause of 30 ms, the leader kept sending, though nobody published.

**Cause.** A slow subscription asked for all the recent messages of its slot, up to 8 MiB. That made the next one slow too.

**Fix.** It asks for its own topics only, up to its own age, with `LISTEN REPEAT`.

**Test.** `pubsub.TestASlowSubscriptionAsksOnlyForItsOwnMessages`.

**Cost.** That is a new form of `LISTEN`. It goes only to nodes that tell their progress, which none does below format level 11.
