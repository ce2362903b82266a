# B723: A run of slots that ends outside the slots is refused

A model that tested suspected losses found this. `slots-flush -1` emptied a staged copy.

**Cause.** The last slot was converted in three ways.

**Fix.** `parseRun` checks it once, for flushes, counts, scans and lists of feeds.

**Test.** `TestARunOfSlotsThatEndsBeforeItBeginsOrPastTheLastIsRefused` fails without the fix.
The tester's script reads the refusal as two replies, and so cannot tell. A copy that sends its next command on a new connection passes, and so does its control. On release 1.0 that copy lost 3,535 of 15,000 keys. `open.TestAFlushThatEndsAtANegativeSlot` plays such a copy.

**Cost.** None is known.
