# B40: one large write on thin links was never stored, and stopped other groups

**Partly [open](../../docs/known-issues.md).** Found by an independent review of `8d8a9ea`.

**How it showed.** A write that needed 1.8 s on every link caused 200 elections, and other groups stopped for 17 s. Three sound nodes stopped for 5.7 s after large entries.

**Cause.** The entry was one frame, with every group's heartbeats behind it. And its leader compared its full links with its peers' idle ones, so it always had a rival. It resigned, and the next did the same.

## Fix

Entries go in pieces, and groups take turns ([B39](39-queues-feed-themselves.md)). So reports are always fresh, and what is left is to compare like with like (`leading/load.go`):

- **Padding.** A leader whose entries wait for links that it needs reports what those have in flight. Every 800 ms its peers send each other six times that, behind all else, and for three horizons at most.
  If their links are as thin, they report the same round trips, and nobody moves. If not, the leader has a rival within a second. This replaces a guess by a measurement, which was not safe while queues had no bound.
- **Rates.** A full link's queue is short, so on a slow network its round trip is not three times a rival's. A stalled leader also resigns for a rival whose links have been seen to carry three times as much, unless its own windows are still opening.
- **Three seconds.** While its entries move, a group's wait is not held against its leader, for up to 3 s without a commit. Then a leader that a majority could do without resigns, and the entry is thrown away:
  the rest of the 5 s is for the election. One that is needed waits for as long as it takes.
- **Refusal.** Once an entry has been crossing for as long as a request may wait, the cell answers `TRYAGAIN`, with that reason, for 9 s to writes that those links would not carry in a second.
  Those under 16 KiB pass, and so does a repeat that its token's record answers. Otherwise a retry would stop the group again at once: for 29 s of 30, when we tried.

Five nodes with even links, and a client that retries 400 kB for 30 s, in the simulator (measured while refusal still began only with a resignation):

| It needs | Before: stored; other groups stop for; elections | After |
|---|---|---|
| 1 s | yes; 1.0 s; 0 | yes; 0.2 s; 0 |
| 1.8 s | no; 8.1 s; 124 | yes; 0.2 s; 0 |
| 2.5 s | no; 9.7 s; 120 | yes, but `UNCERTAIN`; 0.2 s; 0 |
| 4 s | no; 8.1 s; 130 | no: `UNCERTAIN`, and then `TRYAGAIN`; 0.2 s; 3 |
| 10 s | no; 6.5 s; 114 | the same; 0.3 s; 3 |

## Tests

In `sim`: `TestOneLargeWriteThatIsRetriedStopsNoGroup`, `TestThreeSoundNodesServeAfterLargeEntries` and `TestScenariosHoldWithOtherSeeds` (the reproductions), `TestAWriteThatNoLinkCanCarryIsRefused` and
`TestALeaderWithAThinUplinkGivesWayOnASlowNetwork`. The earlier scenarios of congestion are unchanged. `group.TestAWriteThatIsTooLargeIsRefusedUnlessItIsARepeat`, and on real processes `slow.TestALargeWriteOnEvenlyThinLinks`.
In the review's `large` mode, where the write needs 2.1 s and is resent with no token, there was no election; its group stopped for 2.5 s, and another for 1.1 s.

## Cost

Padding: up to 768 KiB on each link in 800 ms, while some leader waits for full links. Where all links share one bottleneck, it slows the write that caused it.
The group of a write that cannot be carried stops for over 3 s, about every 12 s while the write is retried. Before, it stopped for 1.7 to 3.3 s, and the others for longer. After links are mended, large writes may be refused for up to 10 s.

## Limits

- The first attempt at a write that needs over 2 s gets `UNCERTAIN`: nothing tells beforehand how long it will take.
- **Still open.** Two lost nodes' groups may both fall to the one node that has their large entries. At 400 kB each and 200 kB/s, it then needs 4 s to send them, after 0.7 s for the election; with headers and the commit, that has taken 5.2 s.
  Only throwing an entry away would be quicker, and it may have been committed (`TestThreeServeThoughOnlyOneHasTwoLargeEntries`: 5.2 s at 430 kB each, of which 4.3 s are the crossing).
  The old form of `TestALargeProbe…` counts from 1.7 s before the failure, so it would fail whenever that happens; it did with none of 40 seeds.
- **Still open.** At round trips of 300 ms, the 3 s leave too little for an election. The group of a write that cannot be carried stops for [about 6 s](#the-election-after-a-write-is-thrown-away)
  (`TestAGroupServesThoughItsFarLinksCannotCarryAWrite`). Other groups go on.

## Review

An independent review found this bug back, and worse than at `f1ed660`, on links that are **both far and thin**. A far link was trusted with 2 MiB for each second of its round trip, and with padding too.
So the write went into the socket whole, with the heartbeats behind it. At round trips of 200 ms and 200 kB/s, writes that needed 1 to 2 s caused 11 to 42 elections in 15 s, and other groups stopped for up to 11 s.
Withdrawing the trust after the first harm still left stops of 5 to 6 s.

- **Bursts** (`link/burst.go`). Only small appends are trusted. Frames that leave together show the link's rate by how late the last is acknowledged, so a far link gets 6 KiB, and then up to four times as much each round trip.
  In 144 runs, at round trips of 100 to 300 ms and 20 to 500 kB/s, no other group stopped for 5 s. Growing eightfold was too much where trips vary.
- **A window that is still opening** is no reason to refuse writes, or to throw one away. Nor is a slow disk, which had passed for a thin link if a large write came just then.
- **Padding is no load.** Small entries waited behind it, their leaders reported that, and all went on padding for each other.

`TestALargeWriteOnFarAndThinLinksHoldsUpNoOtherGroup`, `TestALargeWriteOnFarLinksIsNeitherThrownAwayNorRefused` and `TestPaddingEndsWithTheWriteThatCausedIt` each catch a planted bug.

**Cost.** On an idle far link with room, 1 MiB takes about seven round trips where it took three. At round trips of 300 ms it is answered `UNCERTAIN`, though it is stored; at 400 ms its group waits 3 to 4.2 s.

**A second review**, of the bursts, found no panic, no unbounded list and no window that stays shut. In the simulator, at round trips of up to 60 ms, 64 KiB to 7 MiB take no longer than before them; lost frames and starved nodes caused no refusal and no election.
The Go client resends with its token, so it ends with success. One value of 1 MiB, on five real processes with idle links:

| Round trip | `f1ed660` | Before the bursts | Now |
|---|---|---|---|
| 20 ms | 0.15 s | 0.3 s | 0.3 s |
| 150 ms | 0.25 s | 0.4 s | 0.9 s |
| 300 ms | 0.4 s | 0.7 s | 1.6 s |
| 400 ms | 0.5 s | 0.85 s | 2.6 s, past a node's deadline |

**Still open, and a cost of the bursts.** A new leader's windows are shut too. If its majority lacks 900 KiB, five or six round trips come on top of the election's seven. At a steady 400 ms that makes 4.5 to 4.9 s, where it was 3.3 s.
At 300 ms that vary by half, 8 seeds of 30 took 5.0 to 5.6 s, and none did before (`TestThreeServeThoughTwoLackALargeEntryOnFarLinks`). The bursts stay: without them, far and thin links stopped every group for 11 s.

## The election after a write is thrown away

Found by an AI model, while tracing B39. At round trips of 300 ms it ran over links that were still being padded, so each step took twice as long. The leader that had resigned had the only idle links, and the longest log,
and was held back for just 0.5 s. So now and then it won, and sent its entry anew, and the group had not served after 14 s.

- Padding on a link ends when a group asks there for its leader (`link.TestPaddingEndsWhenAGroupHasNoLeader`).
- A leader that resigns waits three round trips more: for the others to miss it, for their pre-vote, and for their vote (`sim.TestALeaderThatResignsOnFarLinksIsNotElectedAgain`).

The stop is now 5.7 s, and 6.0 s at worst in 30 seeds; it was 6.4 and 14 s. An independent AI model that tested this fix found that where that leader was the only one that could win, the wait took a bare majority from 3.5 s to 5.4.
A second model found the same in a partial split, where the others are up but do not reach each other (10 of 19 runs over 5 s; none of 14 with the mend).
The wait is now skipped once no other voter could commit without it (`consensus.TestALeaderThatHasResignedWaitsLongerOnlyIfTheOthersAreAMajority`).
A group that stays without a leader cuts other groups' padding short, so a full link may be compared with links that are less so.

**The arithmetic of what is left,** with round trips of R. Nothing tells a wide link from one of 20 kB/s until something has crossed it, and more than 6 KiB would bury the thin one's heartbeats.
Growing fourfold, 900 KiB takes five bursts, or six to seven where trips vary by half.

- A majority that lacks it needs 4R for the election, R to find the end of the logs, those bursts, and R for the write: 11 to 13 R, or 3.3 to 3.9 s at 300 ms, with every step on time. The simulator's median is 4.5 s.
- A write that cannot be carried gets 3 s, and the failover then takes about 8R: 5.4 s. Giving it only 1.8 s on such links was tried. It left 19 seeds of 60 over 5 s,
  and a wide majority needs 2.5 s to store 1 MiB, so it would throw away writes that the links can carry. It was dropped.

## Opening sooner, tried

An AI model traced the bursts on wide links, at round trips of 300 ms that vary by half. They mostly do grow fourfold, and two things were mended.

- **A baseline that is low by chance** (230 ms, where a burst lands with its slowest frame after 350) made a burst seem to have queued, and the window then grew by less than twice a trip.
  Bursts are now timed against the baseline's recent peak, once the link has shown over 12 KiB (`link.TestBurstsGrowThoughTheBaselineIsLowByChance`).
- **A write that was nearly across was thrown away** at 3 s, for an election of 2.5 s. If the rest will be sent within the horizon, it now gets three round trips more, and 2 s at most
  (`sim.TestAWriteThatIsNearlyAcrossFarLinksIsNotThrownAway`). The first mend needs this one, as it fills a thin link sooner, which ends the excuse of a window that is opening.

The group's longest stop in the simulator: median, worst, and how many seeds missed the 5 s.

| | Before | Now |
|---|---|---|
| 1 MiB on wide links | 2.5, 3.6 (0 of 100) | 2.3, 2.7 (0) |
| A majority lacks 900 KiB | 4.5, 5.9 (14 of 100) | 4.5, 5.2 (6) |
| 420 kB on 200 kB/s | 3.8, 5.7 (13 of 40) | 3.6, 3.8 (0) |
| 500 kB | 5.5, 8 or more (28 of 40) | 4.0, 4.4 (0) |
| 600 kB | 5.7, 8 or more (40 of 40) | 4.6, 5.7 (10) |
| 700 kB | 5.6, 6.2 (100 of 100) | 5.6, **7.1** (100) |
| 1 MiB on one uplink of 200 kB/s, at 500 ms | 7.0, 8.2 (97 of 100) | 6.6, 8.1 (97) |

**Cost.** The worst stop of a write that is just too large, as 700 kB is there, is a second longer. Seven other scenarios, most of them of thin links, were no worse with 30 seeds each.

**Tried, and dropped.** Each would send more before the link has shown that it bears it.

| | Gain | Why not |
|---|---|---|
| Remembering a link's largest burst for 10 s | the majority that lacks 900 KiB stops for 2.8 s, and a second write of 1 MiB takes 0.8 s | If the link has shrunk since, every group stops for 2.5 s, where the others stopped for 0.7 |
| Remembering only 24, 40 or 64 KiB | 4.2, 3.9 or 3.8 s | After a shrink to 20 kB/s, other groups stopped for up to 5.9, 7.1 or 6.9 s, in place of 2.2 |
| Growing sixteenfold while trips stay at their floor | none where trips vary | |
| Growing sixfold | 0.3 s on 1 MiB; none for the majority | On 20 kB/s the worst stop doubled |
| The peak from the first burst on | the majority misses with 1 seed of 100 | On 20 kB/s at 400 ms, 4 seeds of 200 missed the 5 s, in place of none |

Neither the simulator nor the fault injector has TCP's own slow start. By its usual rules, an idle connection starts again from 14 kB and doubles, so 1 MiB needs seven round trips under any design,
and whatever is put into the socket ahead of that holds up the heartbeats. That was not measured, but it is one more reason not to remember. **So a window still needs five round trips for 1 MiB, and the bug stays open.**

A third model saw 0 of 14 partial splits over 5 s, and tightened that test. The second also saw stops longer than those above, which it did not trace: 8.7 s, 11.1 s with jitter at 380 ms,
and over 15 s when links shrank in the middle of a write. Builds without the last mends showed those more often.

## A shorter election after a resignation

Two changes end the stop of over 5 s at round trips of 300 ms.

- **A leader that resigns names an heir,** with the message that ends a hand-over. The followers then need neither miss the leader nor hold a pre-vote. The heir is the willing voter with the longest log that could commit without the leader.
- **The 3 s are a round trip shorter,** unless the entry is nearly across.

The group's longest stop in the simulator, as median and worst, and how many seeds missed the 5 s:

| | Before | With an heir | With both |
|---|---|---|---|
| 1 MiB on 200 kB/s, at 300 ms | 5.5, 5.9 (30 of 30) | 5.1, 5.5 (26 of 30) | |
| The same with five groups | | 4.7, 5.0 (1 of 40) | 4.2, 4.5 (0) |
| 700 kB | | 4.8, 6.2 (6 of 40) | 4.2, 4.6 (0) |
| 600 kB | | 4.5, 4.7 (0) | 4.4, 4.6 (0) |
| 1 MiB on wide links, at 300 and 400 ms | | 2.3, 2.6 and 3.2, 3.7 | the same |
| 1 MiB on one uplink of 200 kB/s, at 500 ms | 6.6, 7.3 (30 of 30) | 5.9, 6.7 (30 of 30) | |

**Cost.** The write of 600 kB is now thrown away with 23 seeds of 40, where it was with 1.

**Tried, and dropped: taking a far link for full sooner** (`78cb9df0`, and two variants). At 500 ms the thin uplink's median stop fell from 6.3 s to between 4.9 and 5.1. But round trips that vary by half look like a queue too,
so on wide links at 500 ms, the next write of 1 MiB was refused with 4 to 12 seeds of 40, in place of none.

**Still open then,** with their marks:

- The thin uplink at 500 ms. After three bursts, which take 2 s, nothing tells it from a wide one.
- Two large entries that only one node has. Its election takes 0.45 s, and the entries need 4.3 s of links that carry the other groups' writes too. No design that keeps those going gets under 5 s.
- A majority that lacks 900 KiB at 300 ms, with a few seeds in a hundred. Neither change touches it.

## One excuse fewer, and one round trip fewer

Two more marks are gone, and their scenarios are unchanged. The figures are the group's longest stop in the simulator: median, worst, and seeds over 5 s.

**A window that is opening no longer excuses a leader** for as long as it seems to open. The question at the deadline is only whether the rest of the entry is about to be sent.
That estimate now counts a window that is not full as four times its last burst. After four bursts a wide link has shown hundreds of kB and a thin one under 100, so this needs no verdict on which it is.

| | Before | The excuse deleted | Every window counted fourfold (`656abdb4`) | Only one that is not full (kept) |
|---|---|---|---|---|
| A thin uplink at 500 ms, 100 seeds | 5.5, 6.9 (76) | 4.7, 5.2 (1) | 4.7, 5.4 (2) | 4.7, 5.3 (2) |
| 1 MiB on wide links at 400 ms: seeds of 20 with an election | 0 | 3 | 0 | 0 |
| The same at 500 ms | 0 | 17 | 1 | 1 |
| 700 kB on 200 kB/s at 300 ms, 20 seeds | 4.2, 4.4 (0) | | 4.3, 5.0 (0) | 4.2, 4.4 (0) |
| 1 MB on 200 kB/s at 400 ms | 5.1, 6.0 (11) | | 4.7, 5.4 (2) | 4.7, 5.4 (2) |
| 700 kB there | 5.0, 7.5 (9) | | 5.5, 7.5 (12) | 5.4, 7.5 (12) |

**Cost.** The last row is a little worse. And one command of 7 MB on wide links at 400 ms now causes an election with 2 seeds of 20, where it caused none; 4 MB cause none.
So on links that are both thin and 400 ms long, a write that is just too large still misses the 5 s.

**A term's first entry goes along with a large probe.** The probe was full, so that empty entry waited a round trip for its answer, and the group could not serve before it was committed.
By itself this takes the majority that lacks 900 KiB from 4.4, 5.0 (2 of 100) to 4.1, 4.6 (0).

**Tried, and dropped.** Letting a new leader run requests early on far links, as it does on slow disks, changed no figure, because these scenarios write only to a leader that serves.

### What is left is the time to copy

`TestThreeServeThoughOnlyOneHasTwoLargeEntries` keeps its mark, at 5.2 s with every seed. Both entries may have been committed, so neither can be dropped, and each follower needs both.

| | Seconds |
|---|---|
| The election | 0.45 |
| 860 kB at 200 kB/s | 4.30 |
| Other groups' entries, acknowledgements and heartbeats: 10 kB/s | 0.24 |
| The frames' headers: 8 kB/s | 0.18 |

So physics allows 4.75 s, but even with no headers at all, a leader that sends to each follower itself and keeps its other groups going needs 4.99 s before the commit.
Followers that passed pieces to each other could halve the copying. That would be a second way to replicate, and entries twice as large would defeat it too.
The guarantees have always added the time to copy what a majority lacks to a failover, and that is the limit.

## How often the scenario of large probes meets it

A first form of [B124](124-hand-overs-and-holds.md)'s second fix changed the stamps of groups with no holds, and so the draws. Seed 3 of `largeProbes` then stopped a group for 5.66 s.
The large entries of both dead leaders had reached only one survivor. It had to lead three groups and send each entry twice, which takes 4.8 s on its links.
That happened in 1 seed of 120 before the change, and in 3 with it. The fix now leaves such groups alone, as they have nothing to gain, but that only hides this case from those eight seeds again.

## Why no design can always keep the 5 s

Suppose that an entry of B bytes was acknowledged by three nodes of five, and two of those fail. The other two survivors lack it, and each can receive W bytes a second.
The group may have answered that write, so it cannot drop it. A later write may depend on it, so that cannot be acknowledged until three nodes have both. That takes at least B/W, whoever sends it.
One value of 1 MiB that does not compress takes 5.2 s at 200 kB/s, before any election. Only writes that are known not to depend on it could go sooner, and a group has one log for all of them.

The marked scenario is just inside that limit, at 4.75 s by the table above, and takes 5.2 s with each of 40 seeds. So its mark now requires the bug to show.

## Counted again

[A term now opens a round trip sooner](../opening-a-term.md). A majority that lacks 900 KiB at 300 ms stops for 3.8 s, and for 4.2 s at worst in 20 seeds; it was 4.1 and 4.8 s. The marked scenario has near links, so it is as it was.

At 400 ms and 200 kB/s nothing changed: 700 kB misses the 5 s with 15 seeds of 20, and 1 MiB with 10. In one seed of each, the leader resigned after 2.5 to 3.1 s. Its word to its heir then took 0.8 s, where an empty link needs 0.2.
The vote took 1 s in place of 0.4, presumably behind the padding that was already in flight. So about 1.2 s go to queues. To end the padding sooner would give the leader a false rival, and was not tried.
