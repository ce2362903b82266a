# B3644: `standby start` took a standby that a later split stalled for good

**Who found it.** A model that tested the operator's tools.

**How it showed.** The second cluster had once merged groups 21 to 24 away, and the primary had two. `start` exited 0. When the primary split into 24, the standby stopped for good, and with `standby-lag` so did the primary.

**Cause.** No group's number is used twice, and the check compared only the numbers that both sites had.

**Fix.** `start` and `rejoin` also refuse a site that has retired a number which the primary has yet to use. The tester's script now stops at that refusal.
A steward keeps the narrower check, since it also sees cuts that are older than its map.

**Cost.** Such a cluster must be founded afresh. It is empty, or about to be erased.

**Test.** `placement.TestAStandbyMustHaveEveryNumberThatItsPrimaryCouldUse`.
