# Deciding where groups go

## The problem

Nodes come and go while the cluster serves. Something must choose cells, members and leaders, move as little as it can, and survive its
own crash half way.

## The shape

The controller runs on whichever node leads group 0, and only edits the map, by compare-and-set. Each group's leader moves its own
group towards the map, and gossips when it has arrived. So there is no plan to resume: a new controller reads the map and carries on, and a
dead one stops nothing but further changes. All of the choosing is pure functions in `internal/core/placement`. A round takes 5 ms at
1,000 nodes and 2,000 groups (`go test ./internal/core/placement -run - -bench StartMoves`), on that one node.

## What went wrong on the way

**Walking towards an ideal layout never ended.** The first version worked out the best layout from the present one, and started the few
moves towards it that the rate limit allowed. The test of random joins and removals found a cell of nine in which two groups swapped
members for ever: the layout was better as a whole, but its first two moves were not, and from there the best layout led back. Now each group is
judged alone, against the map as it stands with the moves already begun. Every move is an improvement by itself, so any subset of them is too.

**Growing from 5 to 15 moved all 61 groups, not 40.** The first new cell picked its zones carelessly, the second was left with too many of
one, and the repair swapped a node out of the old cell. Seen in `tappet status` during the first run on real processes; the unit test had
added the nodes in a lucky order. A cell now takes from the zone that has most to give, and the test tries 20 orders.

**Removing a dead node failed if it had led group 0,** since the request was passed to the last known leader. It now sits out the election.

## Leaders

A handover stalls a group for a moment, so the aim is few of them. A leadership moves only if another member is 25% lighter than its node,
if the move would not be worth undoing, and if that has been so for 11 s, which is two measurements. One a second moves in each cell.
In the unit test, 200 rounds of even load with 10% noise move none.

After growing to 15 nodes under the peak, the node that led the hottest group had been left with only that one, and the others of its cell with four
or five. But the three cells carried 51,000, 37,000 and 34,000 requests a second, because cells share groups by count. Moving whole groups by
load would even that out, at the price of copying data whenever popularity shifts. That was [built later](rebalancing.md), as were [repairs](repair.md).
