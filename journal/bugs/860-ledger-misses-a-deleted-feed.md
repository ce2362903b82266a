# B860: The ledger reports no gap for a feed that came and went while it was down

Its class is lost data. It takes an ordinary fault, which is a stop of the ledger. It was found by a model that tested the clients and connectors.

## How it showed

While the ledger was stopped, two feeds were declared, got a sale each, and were deleted. One was declared again with a wider prefix. The ledger then ran with no error and lacked both sales, in three runs of three. If it had seen the feeds before it stopped, it reported the gap. The script is `ledger-misses-a-deleted-feed.py`.

## The promise

The ledger exits with an error if changes may have been missed, as when a feed was deleted.

## The cause

`Follower.catchUp` (internal/ops/changes/changes.go) notices the deletion of only those feeds that its cursor has. `Follower.begin` takes a new feed for whole if its present era begins at 1, whatever eras came before.

## A possible fix

Have each slot count the feeds that it has ever had, and list that count even when none is left. The ledger can keep the counts in its cursor, and report a gap when one rises by more than the new feeds that it finds.

## State

It is open, and no fix has been tried yet. `open.TestLedgerMissesADeletedFeed` shows it, and is marked as expected to fail.
