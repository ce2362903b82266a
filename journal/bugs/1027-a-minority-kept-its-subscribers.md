# B1027: a plain address in a minority kept its subscribers

**How it showed.** A model that tested clients cut a node off. After 33 s its subscriber had no message and was still connected, and its `PING` was answered.

**Cause.** The fix of B716 sent only blocked clients away, and a subscriber's `PING` skipped the check for trouble.

**Fix.** Subscribers are closed when blocked clients are recalled, and their `PING` gets the same error as any other.

**Test.** `publishing.TestASubscriberIsSentAwayFromANodeThatStaysInAMinority`.

**Cost.** They are closed in an outage of the whole cluster too. At a proxy they still wait, and get what they have missed or are closed once a leader is in reach. The cluster address is [B1601](1601-a-minority-kept-direct-subscribers.md).
