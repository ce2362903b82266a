# B2030: a stall of 3 s, or a restart, could close all of a proxy's subscribers

**How it showed.** The test of job queues failed twice on crowded cores. Celery's worker lost its connection as a stall of 3 s ended, and a result then never came. RQ's worker lost its subscription too. No promise was broken, since a subscriber may be closed, but Celery 5.2 often does not survive that.

**Cause.** We had the listener write its taps and its stack whenever it closed anybody, and ran three copies of the test at once. That showed two ways.

- The first probe to be answered after the stall had gone round by a plain address. The listener then asks the followers to stand in, but it waited for them only within 3 s of its source's last word. Those had passed, so it took the plain address at once, which can repeat nothing.
- At a restart, the listener's new tap ended before its first round, and the next probe was answered at the same address. That passed for a node which hangs up because of the subscriptions. We think that the node was answering on old connections while it stopped.

**Fix.** Both gave up before they had looked. A search for a source now lasts at least a second from its first answer, before it may close anybody.

**Cost.** Subscribers who do have to be closed for those reasons learn of it up to a second later.

**Test.** `pubsub.TestAStandInIsSoughtHoweverLongTheLeaderHasBeenSilent` and `TestALeaderThatRefusesATapEndsNoSubscriptionAtOnce`.
