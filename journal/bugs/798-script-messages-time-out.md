# B798: messages of successful scripts timed out in the relay

**How it showed.** Found by a model that tested queues and feeds. A pipeline of scripts published on a channel of another slot. All succeeded, but some messages never came, with no fault and no error.

**Cause.** A message's deadline ran while it waited behind the others, and the result of relaying it was ignored.

**Fix.** Its deadline begins when it is sent, and a script's reply waits for as long as its connection's messages are getting through. If a relay fails, the channel's subscribers are closed.

**Test.** `publishing.TestScriptsGoNoFasterThanTheirMessages`.

**Cost.** Such a pipeline goes no faster than its messages, so its last replies can take over 2 s.
