# Splitting and sharing groups unaided

## The problem

Slots could move, but only when an operator named a number of groups. With 60 groups on 150 nodes, 90 led nothing. Cells shared groups by count, so one could answer `OOM`
while another was empty, and after growing to 15 nodes the three cells carried 51,000, 37,000 and 34,000 requests a second.
More groups are no cure, since five nodes are much faster with 20 than with 60. So every policy must show a gain before it acts.

Except where figures are given, other options were rejected by argument and not built. The *model* is `placement`'s `world`, which runs the real policies against a load and a size for each slot.

## What the controller knows

A leader reports its group's size, the slot at which its data would be divided, and the centre of its load. Each node reports its memory limit.
A size is told when it has changed by a step, and a node's steps add up to a thirty-second of its limit. So a steady cluster gossips no more than before.
A counter for each slot would cost every request a cache miss. Two numbers are enough: a majority vote finds a slot that has over half the load, and a running median finds where to divide the rest.

## When nodes join

Groups are added when a new cell forms, in the same version of the map. They are founded in the new cells, so the old groups stay where they are and the data is copied once.
Moving whole groups first and splitting them afterwards would copy most of it twice. Within a cell, a new node takes over replicas and leaders as before.

**A wrong guess:** that a number which the operator had given could simply be raised to four for each node. `members.TestGrowingLosesNoRequest` grows six groups from five nodes to ten, and found 40.
A user would be as surprised. A number below the default now stands until there are more than two nodes for each group. Size and load can still raise it.

## A hot train

The obvious way is to move the hot slot to a new group. But that pauses just the clients who matter, a rush can outrun the copy, and each day's train would add a group for good.
So the hot slot stays, and the others leave. They go to a quiet group, and first to the one with the fewest slots, which is that of the last hot train. In the model, 30 trains in turn each got a group and a leader alone, and there were still 20 groups.

## A hot group

| Rule | In the model, with 25 nodes, 100 groups and very uneven load |
|---|---|
| Divide a group that alone has 25% more than a node's share | The busiest node ended at 1.16 to 1.58 times the mean. Two groups of 0.8 cannot be evened out by moving leaders. |
| Divide the heaviest group of any node that has 25% more, at its middle slot, as soon as that is so | 1.16 to 1.30, but it copied on 11 of 20 ordinary loads, and one run never ended. |
| **The same after 22 s, at the median of its load, and only to a group whose leader stays the lighter** | 1.12 to 1.24, and no copy on those ordinary loads. |

The first rule is in commit `b1bdb247`. The three changes in the last row were not measured apart. The first two rows had other loads, ten times apart, so only the last two compare exactly.

## Cells

Whole groups move between cells, and not slots, because a group's size and load are known and those of a range are not. So each move is known to narrow the gap.
A group is sent to a cell by the pin that repairs already had, and the policy adds up what each cell will have once all pins are met. It therefore need not wait for one move before it plans the next.
Bytes come first and act at once. Load waits for 22 s, and never fills a cell, so the two cannot undo each other.

**A wrong guess:** that a move should have to close a sixteenth of the gap. A small cell beside a large one has only small groups, so none was moved, and it was full with the cluster at 20%.

**Another:** that a large group should always be halved, and that it is large at a quarter of a node's memory. `growth.TestNoWriteIsRefusedWhileAnotherCellHasRoom` then failed in one run of ten.
Writes had brought one group to 89% of its cell's memory while earlier handoffs ran, and half of it fitted nowhere, although the other cell was at 61%.
Now a sixteenth of a node's memory is cut off at a time, and a group is large at an eighth. Cells can still differ by about a sixth of their memory when the first is full.

## Growing from 3 nodes to 25, in the model

The busiest node's load as a multiple of the mean, over eight seeds, with 500,000 seats. There were 100 groups at the end of each.

| Requests a second | Even load | Zipf 0.8 | Zipf 1 |
|--:|--:|--:|--:|
| 10,000 | 1.04 to 1.07 | 1.26 to 1.46 | 2.19 to 2.61 |
| 150,000 | 1.01 to 1.02 | 1.18 to 1.30 | 1.83 |
| 750,000 | 1.01 to 1.02 | 1.15 to 1.22 | 1.83 |

At Zipf 1 the most popular seat alone is 1.82 times the mean, so nothing can do better. Small loads are left uneven on purpose: no data is copied for less than 5,000 requests a second.

## On real processes

All ran on three cores of a machine with a load average of 80 to 300, under a checked booking load, and no request failed. The tests are in `internal/lab/e2e/growth`.

| Trial | Result |
|---|---|
| 3 nodes grow to 25: `-run ThreeNodes -nodes 25 -patient -skew 0 -seats 500000 -rate 4000` | It had 100 groups after 20 s. A minute later, the busiest node led 1.22 times the mean. That is the median of nine windows of 2 s, which ran from 1.15 to 1.36. Writes took 190 ms in the worst second. |
| The same with 20,000 seats | It never came within 1.25 in two minutes. Those seats are only 313 slots, and a group's 40 requests a second are too few to move a leader for. |
| The same at Zipf 1, and 1,000 requests a second | The busiest led 3.2 times the mean, of which one seat was about 2.4. |
| 3 nodes grow to 15, while 12 are killed and restarted in turn: `-nodes 15 -crashes 12` | It had 60 groups after 14 s. |
| A hot train on five nodes: `-run HotTrain -patient` | It had a group and a leader to itself after 42 s, and there were still 20 groups. |
| Data for one group's slots, of 1.5 times what its cell can hold | No write was refused. The writer waits for copies and whenever a node is 87% full, since it could outrun any copy. Without the wait for copies, it passed 21 runs of 21. |

In the simulator, `TestFaultsWhileTheClusterRebalances` mixes moves between cells, handoffs and repairs with the other faults, and 150 runs found no violation. Nor did 2,000 of `TestRandomRunsWithHandoffs`. The policies that order handoffs do not run there or in torture,
because both keep a load or a probe in each group. Their handoffs are the same as those that are ordered by hand.

## Why the worst second took 190 ms

Twenty-five processes were sharing three cores. On two cores it took 285 to 807 ms, and in each slow second the nodes alone used about 1.5 to 2.0 cores. A profile showed no one cause: about 40% was system calls, and 20% Go's scheduler.

On 32 cores, 22 nodes joined three at once under `tappet bench --rate 30000 --seats 500000 --skew 0 --duration 17s --sample 0.1`. Each of six runs had 100 groups within 11 s, failed no request, and had a valid history.
Nothing was changed for them.

| Steal time | 0.2% | 9% | 24% | 26% | 28% | 46% |
|---|--:|--:|--:|--:|--:|--:|
| Write p99 of the worst second, ms | 30 | 16 | 37 | 21 | 34 | 74 |
| Slowest request, ms | 49 | 45 | 72 | 52 | 66 | 125 |

These were run again on two cores, with checked histories:

| Trial | Result |
|---|---|
| 3 nodes grow to 25 | The busiest led 1.11 times the mean. |
| A hot train | It had a group and a leader to itself after 42 s. |
| 15 nodes lose five in turn | Each held 21 to 27 replicas, and exactly as many were copied. No request failed. |
| `node remove` of a dead, a live and a dead node, from 15 nodes and from 8 | Exactly the lost replicas were copied each time. |
| `leader-zone` on those two clusters | The zone led every data group within 3 s, and still did after the removals. |

## Not built

Within a cell of six to nine, replicas are still shared by count and not by size.
