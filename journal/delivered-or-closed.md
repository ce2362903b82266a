# A message is delivered, or its subscriber is closed

**The problem.** [B798](bugs/798-script-messages-time-out.md), [B803](bugs/803-full-node-drops-messages.md), [B812](bugs/812-celery-result-never-comes.md) and [B861](bugs/861-resent-request-loses-its-messages.md)
each lost a committed message while its subscriber stayed connected. Libraries for Redis look for what they have missed only after a connection breaks.

| Option | Verdict |
|---|---|
| Close a slot's subscribers at every change of leader | Correct for B812, but every planned move closes every pattern's subscriber. It also [loses Celery's tasks](bugs/1025-closing-lost-celery-tasks.md). It remains only for a proxy that changes from one plain address to another. |
| Log messages, and have each listener compare what it has heard with what a new leader can repeat | Chosen. [spec/mechanisms.md](../spec/mechanisms.md#publishing) has the rules. |
| Have the leader relay a script's messages itself | Only for those that nobody else relays, under the same id: see [B955](bugs/955-messages-of-an-unanswered-request.md). Without an id, a paused leader could send them after its client's later ones. |

**What went wrong on the way.** Each of these closed subscribers that had missed nothing, during the split in `publishing.TestSubscriptionsOutlastFailuresAndMoves`. The causes were found by reading.

- Ignoring the progress of a node that does not claim the slot also ignored its word that the slot had left.
- A follower can apply a slot's arrival before its departure. The hub now holds the taker's messages for up to 1 s until it has seen both.
- A message that stands before what has been heard was taken as the sign of a recovery that lost entries. A lagging follower sends those too. The sign is now a leader whose progress stays behind for ten rounds.

**Cost.** A message's text now goes to every replica's log and disk, and a listener with patterns gets a copy from each replica that it is connected to. We have not measured the speed.
A retry record keeps up to 128 KiB of messages. A subscriber whose leader cannot vouch for it is closed, where it used to stay.
