# B1653: an UNSUBSCRIBE in a stall cost Celery its results

**How it showed.** A model that tested the fix of [B1600](1600-unsubscribing-dropped-messages.md) stalled a majority for 2.5 s. Each of 34 stalls closed Celery's connection for results. In three, `get()` on a group of tasks then timed out, though all had succeeded.

**Cause.** That fix closed a subscriber that left a channel whose leader was silent for 1.6 s. Celery leaves each result's channel as that comes, and it missed others while it reconnected.

**Fix.** The subscriber stays connected. None of 27 stalls then closed it.

**Test.** `publishing.TestASubscriberThatLeavesAChannelInAnOutageStaysConnected`. It replaces the test that required the closing.

**Cost.** A subscriber that left at a proxy which was cut off could not tell that it had missed some messages. Since the fix of [B1650](1650-a-woken-leader-confirms.md), it waits for its confirmation instead.
