# B1303: an overdue message could be overtaken at another address

This bug is fixed for a relay that arrives, and open for a message that the cluster publishes in its place.

**How it showed.** A model that read the fix of [B1197](1197-a-slow-failover-closed-subscribers.md) suspected it. A script published at a proxy that could not reach the channel's leader, and succeeded after 1.7 s. Its client then published at a node, and the subscriber got the second message first.

**Cause.** Only the proxy that had the overdue relay held later writes back.

**Fix.** A forwarder's relay says when its publisher will be answered (`relay-by`). If the leader has published on that channel since, it logs a gap, which closes the subscribers. Otherwise the message still arrives.
To answer the script with `UNCERTAIN` would keep the order too, but would throw away the reply of a script that has committed.

**What is left.** A leader knows only what it has published itself, and the Go client does not know the cluster's time. And if no relay arrives for 3 s while both groups serve, [the dispatch](955-messages-of-an-unanswered-request.md) publishes the message with no such check.
That cannot know whether the publisher was answered. A gap there would close the subscribers of a busy channel whenever a forwarder is killed, which was [B1025](1025-closing-lost-celery-tasks.md).

**Tests.** `command.TestALateMessageThatHasBeenOvertakenBecomesAGap`. `open.TestDispatchedMessageIsOvertaken` is marked as expected to fail.

**Cost.** A failover of over 1.7 s can close the subscribers of a channel on which scripts publish through several forwarders. A leader that has published keeps 32 KiB more.
