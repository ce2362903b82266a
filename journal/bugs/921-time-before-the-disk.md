# B921: A starting node panicked on a script with no keys

A model that tested the proxy met this in a build between two releases. The fix of [B820](820-the-proxys-own-clock.md) had caused it.

**Cause.** Commands with no keys had come to ask the node's loop for the agreed time. A node takes connections while it still reads its disk, and has no loop until then.

**Fix.** `timeBy` goes by the machine's clock until there is a loop.

**Test.** `node.TestANodeTellsTheTimeBeforeItHasReadItsDisk`.

**Cost.** None.
