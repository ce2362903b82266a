# B3201: fields that lapsed together stalled a node

**How it showed.** A model that tested the core found it. A hash had one lasting field, and a million that expired at one instant. For the 100 s that reaping took, each read of it from another group stalled the lender's node for over a second, which caused elections.
`HGETALL` and `HRANDFIELD` of that one field were refused as too much work.

**Cause.** Every reader of a whole hash passed over each lapsed field with a lookup. A lender counted those towards no limit.

**Fix.** Once more fields have lapsed than are left, [`Fields.Live`](../../internal/core/kv/livefields.go) finds the rest directly. Those with a later deadline follow the lapsed ones in the index of deadlines.
Those with none are found by halving: the fields and the index by name are in the same order, so a stretch with as many of each has no lasting field. No stored form changes.
A lender now refuses a hash with too many fields by their count, declines if the search passes the limit on work, and does not show a hash that it is about to decline for want of reaping.

**What else we weighed.** The tester suggested answering `TRYAGAIN`, which would have left the hash unreadable for minutes. Rebuilding the hash from its live fields needs the same search, and then a large entry.

**What is left.** No request can stall the node in this way. A write across groups to such a hash got `TRYAGAIN` until reaping had caught up, which is [B3762](3762-a-hash-was-not-lent-until-it-was-reaped.md).
And by arithmetic, a read of all its fields is still refused if over 120,000 have lapsed and over about 10,000 are left.

**Test.** `group.TestAHashWhoseFieldsLapseTogetherIsReadAtTheCostOfTheRest`. `command.TestFieldsAgreeWithAModel` checks the search on small hashes.
