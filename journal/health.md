# One health

Superseded by [giving-way.md](giving-way.md). The package that this describes is gone.

## The problem

A node had five reasons to avoid leading, each added after its own failure: shutting down, a disk that hangs, a disk that
crawls, too few links, and too little CPU. An independent review found a sixth that none of them saw. A leader that could
send each peer only 64 kB a second kept its groups unserved for 13 to 21 s. Its frames still arrived, only ever later,
so it looked linked to everyone.

## What to go by

The plainest signal is the leader's own wait for commits. We did not use it, for two reasons. A node that leads nothing
cannot measure it, so it never knows when to come back. And it does not say who is to blame: with three hung disks, the two
healthy nodes would pass their groups back and forth.

A leader waits for only three things, and each can be measured without leading: its CPU ([slow-nodes.md](slow-nodes.md)),
its disk, and its links. Links were the gap. Each frame now echoes the time of the last one heard, so a round trip is timed in
the very queue that entries take. A node goes by the middle one of its links: one slow peer makes one slow, a slow node all.

All three now pass through one rule (`internal/core/health`). A delay is *strain* if it is large enough to matter and a
majority of the cell has a third of it or less. Groups are given away at a rate in proportion to the strain, so a little
lateness costs one group and a hung disk costs all of them at once. Only a minority stands aside, the worst off first.

## A hand-over can be stuck too

If a link carries a tenth of what is offered, then after half a second its queue is four seconds long, and the order to take over
waits at the end of it.

1. **Followers give up on a leader whose frames are stale.** But each stale append makes them loyal again. If they drop
   those, a group whose only complete log is behind the slow link never catches up.
2. **The leader resigns, and resets its connections.** Chosen. The reset throws away the queue, in the kernel too, and followers
   take a closed connection for a dead leader, which they already did.

At first the node as a whole was jammed, if a majority of its *cell* was quicker. Random runs then found three stalls in 11,000 seeds, in
cells of four or six with another node sick. A jam is now a property of a link, and each group resigns by its own majority.
Then 11 seeds in 25,000 stalled because a leader had stepped down for another reason first, or died, and its queue went on arriving. So a jammed link is
reset whenever a leadership has just ended, and the kernel resets every stream when the process dies.

Four seeds in 100,000 still stalled, each behind a node with bad links that knew it. Three rules were wrong:

- An unfit node waited before it stood, by its own timer. One that has resigned starts that timer before its followers start theirs, so it won again
  (seeds 2030088, 2072651). Now the voters wait too.
- Giving way needed a successor with the whole log, which a leader that commits nothing never gets (2039427). It now resigns.
- With leases, a leader that had never committed went on collecting promises, which put off its successor (2089551). Only one that serves asks for them unprompted.

The next 30,000 found a leader that waited for a full disk, which no failed write had yet given away (2016895). Judging who *could* acknowledge
will always miss a cause, so a stalled leader now also resigns whenever someone would count in the next term who does not in this one.
And the audit slowed every link at once: each node saw its own links first, and all five rested. "Only a minority stands aside" had exempted
links, since such a node cannot hear the others. It now applies to every cause, and a peer that is not heard counts as better off.

Then two seeds in 61,000 showed what was wrong with choosing option 2 alone: it asks the sick node to act, and that node may be frozen. So we took
option 1 as well. A leader's frame that was a second on the way is no sign of life. We thought that the old objection had gone, and dropped such frames whole.
An independent review showed within minutes that it had not: a large frame on a thin link is always late, and was resent for ever. Its entries are now kept. This one rule covers for three older ones in their scenarios (`covered` in `internal/lab/sim/planted/planted_test.go`). They act sooner, and we have
not yet measured whether that is worth keeping them for.

## Not flapping

Once it leads nothing, a congested node looks well. It used to rest 30 s after a shortage of CPU, and then take everything back.
A rest that doubles had been tried, and failed torture. Now it rests 25 s, and takes its groups back over the next 10, so a relapse
is felt by the first one or two. A slow disk needs no rest: a follower writes as much as a leader, so it shows when it is cured.

## Figures

```
go test ./internal/lab/sim -run CongestedUplink
tappet torture --faults congested-uplink,congested-uplink,congested-uplink,congested-uplink --duration 0 --overlap=false --seats 10000 --rate 5000
```

The first requires that no group goes 2 s without a prompt write, at 5% to 90% of the bandwidth needed. In the second, at 8, 64
and 256 kB a second, the longest was 1.2 s. At 256 the node gave away 2 of its 15 groups, and that cured it.

The measured round trip also stretches an election's waits, which had been fixed. In the simulator, with two of five lost, the slowest of 100
elections went from 4.1 to 2.4 s at round trips of 300 ms, and from 9.0 to 5.8 s at 400 ms (`TestElectionWithRoundTripsOf300ms`, with its
delay changed). At 500 ms both mostly fail; we suspect the library's own 600 ms limit on a leader's silence.

## What is left

A review of all this found five more ways to stall or flap, in half an hour ([bugs.md](bugs.md)). Each was a node judging a group's
quorum by a figure for the whole node, or by its own slow ticks. Jams and stalls now end in one test, made by each group: have I a quorum, and might another leader?

A node is still handed a group if it is fit for its cell, though not for that group's five. In a cell of more than five, with a partial split, that can flap.
If one frame takes over 300 ms to get through, the link looks cut and not slow. The node loses its groups in time, but does not rest.

## Beside it

Three other faults from the same review were each one sick part taking what a healthy one needed.

- **Snapshot slots** were two for a node, and a peer with a hung disk kept both. They are now two for each peer, and a peer
  that says that its disk has stopped is sent none.
- **A checkpoint** writes a group's uncommitted entries again, and those bytes counted towards the next checkpoint, for ever.
  They now count against it, so what is written again is never more than what came in. And a leader that has committed
  nothing for 1.2 s takes no more writes: with three disks full, a healthy node had grown to 850 MB in 45 s.
- **A replaced machine that wakes** fought its successor for the name. We first meant to number directories in the map. But
  then a wiped node could not rejoin while group 0 was down, and a directory that came back after a failed mount would be shut
  out. The map already had an address for each name. That is now the record: it changes only for a process that found nobody
  answering there, and a process that finds its twin there exits. Two twins that cannot reach each other, but can both
  reach the rest, still took turns. [identity.md](identity.md) has what replaced it.
