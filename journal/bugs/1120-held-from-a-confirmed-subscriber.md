# B1120: a confirmed subscriber lost messages while another's `SUBSCRIBE` waited

**How it showed.** Found by a model that tested the fix of B812. It missed 84 of 100 messages, and stayed connected.

**Cause.** A topic's messages are held until its first subscriber is confirmed, and dropped beyond 8 MiB. A second subscriber could be confirmed before the first.

**Fix.** The second waits for the first, so only messages that come before any confirmation are held or dropped.

**Test.** `pubsub.TestNoMessageIsKeptFromAConfirmedSubscriber`.

**Cost.** That wait can take 1.6 s, though its own channel has a leader.
