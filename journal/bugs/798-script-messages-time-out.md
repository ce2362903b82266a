# B798: messages of successful scripts timed out in the relay

**How it showed.** Found by a model that tested queues and feeds. A pipeline of scripts published on a channel of another slot. All succeeded, but some messages never came, with no fault and no error.

**Cause.** A message's deadline ran while it waited behind the others, and the result of relaying it was ignored.

**Fix.** Its deadline begins when it is sent, and a script's reply waits for as long as its connection's messages are getting through. If a relay fails, the channel's subscribers are closed.

**Test.** `publishing.TestScriptsGoNoFasterThanTheirMessages`. The first script lost 702 of 1,047 messages before the fix, and none of about 12,000 in each of three runs after it.
It then gives no verdict, because it now runs for so long that a new map moves a leader, which the old promise made an exception for. Its copy in `e2e/open/testdata` makes no exception, and passed with all 11,243 messages. On release 1.0 that copy lost 620 of 1,035.

**Cost.** Such a pipeline goes no faster than its messages, so its last replies can take over 2 s.
