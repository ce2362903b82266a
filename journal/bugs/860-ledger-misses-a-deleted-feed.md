# B860: the ledger reported no gap for a feed that came and went while it was down

**How it showed.** Found by a model that tested the clients and connectors. While the ledger was stopped, two feeds were declared, got a sale each, and were deleted. The ledger then ran with no error, and lacked both sales.

**Cause.** It noticed the deletion of only those feeds that its cursor had, and the store kept no trace of the others.

**Fix.** Each slot counts the feeds that have been declared in it, and `CLUSTER FEEDS` lists that count even when none is left. The cursor keeps the counts. If one rises by more than the new feeds that the ledger finds, that is a gap.
The slot's latest era would not have been enough, since a later feed hides an earlier one.

**Test.** `changes.TestAFeedThatCameAndWentIsAGap`, and `open.TestLedgerMissesADeletedFeed` on real processes.

**Cost.** The count is part of format level 11, so it begins with `upgrade finish`. A listing has three numbers more for each slot that has ever had a feed. The gap names a slot, and not the feed.
