# B1601: a node in a minority kept the subscribers at its cluster address

**How it showed.** A model that checked a record against every promise cut a node off. After 70 s, a subscriber at its cluster address had no message and was still connected, so its client never went elsewhere.

**Cause.** The fix of [B1027](1027-a-minority-kept-its-subscribers.md) asked only plain addresses whether they were in trouble.

**Fix.** Both addresses go by `View.CutOff`, and close their subscribers after about 3 s of it.

**Test.** `publishing.TestASubscriberIsSentAwayFromANodeThatStaysInAMinority` now tries both, and fails without the fix. The tester's script passes.

**Cost.** Those subscribers are closed too when no side has a majority, though they have then missed nothing.
