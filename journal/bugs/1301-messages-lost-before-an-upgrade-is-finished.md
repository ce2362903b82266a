# B1301: until an upgrade is finished, a failover loses messages with no sign

This bug is fixed for a leader that dies or falls silent, and open for one that steps down.

**How it showed.** The manual admitted it, and a model showed it on a cluster that had been upgraded from 1.0, with six publishers. Three kills of four lost up to six confirmed messages, and each of four cuts lost six. The subscriber stayed.

**Cause.** Below format level 11, only the leader has a message. If its successor commits the entry, the resent `PUBLISH` gets its reply from the retry record, which has no message.

**Fix.** A listener closes a slot's subscribers if it loses a source that logs nothing and still claimed the slot. Each of eight kills then closed the subscriber, and none of six planned stops did.

**What is left.** A leader that is cut off from its peers, but not from the listener, gives up its claim just as one that hands over does. Each cut still lost six messages.
To close subscribers at every change of leader has been tried, and was undone, since that made Celery lose tasks ([B1024](1024-subscribers-closed-for-nothing.md)).
Left to try: a leader that answers a request that may publish from its record could tell its listeners. Nodes of 1.0 would still not.

**Tests.** `client.TestSubscribersAreClosedIfALeaderFailsThatLogsNoMessages`. `TestSubscribersAreClosedIfALeaderStepsDownThatLogsNoMessages` is marked as expected to fail.

**Cost.** Until `upgrade finish`, a node's failure closes the subscribers of its channels.
