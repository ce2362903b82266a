# Replacing dead nodes

## The problem

A dead node waited for a person, and meanwhile its groups could lose only one more. The obvious repair, to call `node remove` after a delay,
had two faults. It shrinks groups when nodes run short. And it formed the cells anew: 14 nodes make only two, so removing one node of 15
dissolved a cell, and copied 388 replicas to replace 60.

## Where the lost replicas go

Only the first and the last of these were built. The other figures are worked out, for 15 nodes and 180 groups.

| Option | Copies to replace 60 | Why not |
|---|---|---|
| Form the cells anew | 388, measured | |
| Keep spare nodes outside the cells | 60 | Most clusters have none, and a spare does no work |
| Take a node from a cell of six | about 120 | That node's own replicas move too, and 15 nodes have no such cell |
| Merge the short cell into another | about 104, with evening out | The second or third death makes a cell of over nine, which must be split again |
| **Pin each group to its cell, and borrow a substitute from any other** | 60, measured | Chosen |

The price is that a leader in a short cell has more peers, and so smaller batches, until the seat is filled. That was not measured. It also lasts in a cluster
that is scaled down, until enough nodes join to fill every cell, or only five are left. Removing whole cells keeps the others whole, but their groups stay scattered.

The pin is kept in the map. A group's cell used to be wherever most of its members were, but with three substitutes that would be the lender, and the two survivors would be copied too.

**A wrong guess:** that evening out within a cell could stay as it was. It passed 120 random clusters (6 to 30 nodes, 1 to 5 zones, up to five losses each), at 1.48 times at worst.
Of 3,000, the worst copied 1.75 times what was lost. Now a pinned group moves for evenness only from a node that holds half as many again. The worst of the same 3,000
is 1.33, and in all, removals copied 468,513 replicas to replace 468,421. One exception is on purpose: if the loss leaves the zones even enough
for every group to outlive one, groups that did not are moved as well.

## What becomes of the dead node

It could be removed, and exit when it comes back. Then each slow repair of a machine would cost the cluster a node until a person wiped its directory,
and a repair that had stalled halfway would push out a node that was well again. So it is only marked, and is a newcomer once it is up. That needs no new rule of safety:
a group that moves back to a node with an old replica is a case that the simulator has long had. Who counts is still decided by each group's log alone, so `spec/` is unchanged.

## When to wait

- The time is counted in the controller's memory. A time in the map would need clocks that agree. Gaps between rounds count for 2 s at most.
  The cost is that a node which keeps coming up for a moment is never replaced.
- The rule on zones does not stop a storm by itself. With three zones and one down, two thirds of the groups could still move one replica. So an outage stops the count.
- Moves already waited for a node at its memory limit, but by then its groups refuse writes. Now each node gossips one bit, which says whether one more replica
  would take it past 90%. Sizes of groups would be exact, but change all the time. The bit misjudges a group that is far larger than any that the node has.
  **The first form failed its test.** It left room for two replicas, since two can arrive at once, so a fresh node could not take over from one that was 85% full
  with five groups. Now a repair sends a node one at a time. The same test then failed once more: a move that only evened out
  the cell could take the room that a repair needed. So repairs start first, and have their receivers to themselves.
  The bit has since given way to exact sizes ([B226](bugs/226-two-faults-of-a-full-run.md)). A repair that waits now keeps its claim to the room, and a node can take two at a time.

## Results

Of 15 processes in three zones, with 180 groups, `replace-after 2s` and 1,000 checked requests a second, the leader of group 0 was killed five times in turn. The victims held
61, 61, 73, 61 and 81 replicas, and exactly as many were copied, each time within 17 to 23 s of the kill. No request failed, and the history was valid:

    go test ./internal/lab/e2e/repairs -run InTurn -v -nodes 15 -groups 180 -deaths 5

With exact sizes, on three cores, the victims held 61, 61, 61, 87 and 91 replicas. Exactly as many were copied, each time within 16 to 23 s, and no request failed.
Torture's fault `dead-node` has a repair run under load while other nodes crash. It took 30 s while a newcomer took one repair at a time, and takes about 20 s with two.
