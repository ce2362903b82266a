# B39: queues fed themselves

**Partly [open](../../docs/known-issues.md).** Found by an independent review of `8d8a9ea`.

**How it showed.** A follower whose link was 57% full never caught up. A backlog stopped a majority after the load had gone. Torture at the peak failed after a congested uplink.

**Cause.** Votes, heartbeats and reports shared one socket with entries, and nothing bounded what waited in it. A follower threw away what came late, so its leader sent that again.
Groups with no leader asked and reported faster than the queue drained. The rules of [giving way](../giving-way.md#congestion) had to guess what was stuck there.

## Fix

Package `core/link` lies between the engine and each peer. It is in the core, so the simulator runs it. It only delays, reorders and drops messages, so `spec/` is as it was.

- **A window.** Each frame says how many bytes have been sent and heard. A link may have in flight what was acknowledged within the *horizon*, and 2 KiB more.
  The horizon is two round trips of the empty link (the *baseline*), 50 ms, and whatever the peer's frames now queue for. Greetings and acknowledgements go regardless, and a link that has no greetings is closed when it stalls, so no loss shuts the window for good.
- **Letters**, which are all messages but appends and votes, go first, and have a window of their own. Of those that wait, only a group's newest of each kind is kept.
- **Appends** wait in a lane for each group. Lanes take turns, a quarter of a window at a time, so a large append goes in pieces. A repeated probe is dropped, and so is the lane of a deposed leader.
  Heartbeats therefore pass appends. A follower takes such an append from its present leader, but not as a sign of life.
- **A stream that trickles** is closed, once its peer has been heard for over a second without acknowledging what was sent before that.
- **A group with no leader** asks every 100 ms four times, and then every 400 ms.

The hard part is the baseline (`timing.go`), since a long route and a queue look alike. Each rule has a measurement behind it, from the simulator:

| Rule | Without it |
|---|---|
| It rises only by a trip whose two frames met no queue. If trips stay long while something waits, the link is drained for one | a window that is stuck at 2 KiB after a route has changed |
| A node's slow links are drained and timed together | behind one shared uplink, each took the others' queue for distance, and trips rose to 0.7 s; now 0.3 s |
| The queue on the way back lengthens the horizon | large writes on evenly thin links caused elections with 7 seeds of 16 |
| Only a few frames of a window ask for an acknowledgement | those alone filled a spare's thin uplink, so no drain emptied it; a majority that then needed the spare stopped for 5 to 10 s with 4 seeds of 24 |
| Heartbeats and their answers pass a drain, and votes pass everything | a route that grew to 300 ms in a split cost the majority its own leaders too, and up to 7 s |
| A link that has a wide window is drained every 2 s, and not every half | a spare with a thin uplink fell 2 s behind; now a tenth of that |
| A link that is full, or is not being drained, needs two long trips in a row to count as a longer one. A full one gets less slack | a false baseline let 100 kB onto a link of 10 kB/s, and heartbeats waited behind it |
| Acknowledgements that come late count for less | a bunch of them passed for a wide link |
| A far link is trusted with small appends beyond its window, unless it has lately been full, or its trips grow. For large ones its bursts are timed ([B40](40-large-writes.md#review)) | at round trips of 200 ms, a load that began from idle waited 1.1 s for the window to open; now 0.3 s, as before. [B65](65-sixteen-snapshots-at-a-time.md)'s test took 5.7 to 5.9 s; now 4.3 to 5.6 s on a busy machine, so it is marked again. With no window at all it took 4.2 to 4.7 s |

Gone: the notice of parts of a frame, `Health.Congested`, grace and excuses, the list of the silent, the dividing of a wait by how a link had grown, and the timer for probes. [B40](40-large-writes.md) has what replaces them in `leading`.
Two old rules stay: a follower ignores a leader's frames that come over a second late, and a node that has lost its last group hangs up. A link can still shrink under a wide window, and its sender then freeze.

The fault injector had [a bug of its own](41-a-throttle-that-outlasts-its-fault.md) here.

## Tests

`link`'s own; `fault.TestAThrottleEndsWhenItIsLifted`; and in `sim`, `TestAReturningFollowerCatchesUpIfItsLinkHasRoom` and `TestABacklogEndsWithItsLoad` (the reproductions, renamed), `TestASpareBehindAThinUplinkKeepsUp`,
`TestALoadThatBeginsOnFarLinksWaitsForNoWindow`, `TestARouteThatGrowsInASplitCostsTheMajorityNoLeader`, `TestAThinSpareHoldsUpNoOtherLink` and `TestFollowersLeaveALeaderWhoseLinksShrankUnderAWideWindow`.

`TestScenariosHoldWithOtherSeeds` plays the scenarios of congestion with several seeds.

These tests were changed, and the review below has checked that:

- The unit tests of the deleted rules went with them: three in `consensus` and two in `leading`. `peer`'s now requires that a part of a frame is *not* reported. Two of `engine`'s follow the new frames.
- Eight planted bugs were in deleted lines, and eleven new ones are in the new. Five old ones are planted in another place, or caught by another scenario, as a bounded queue made them harmless in the old one.
- The simulator audits a message, and springs its traps, when the message is made (`engine.Config.Watch`). It may be sent later, or never.
- `TestASnapshotOutlastsASuspectInACrashLoop` plays four seeds, and `TestALeaderWithAThinDownlinkGivesWay` six, where each played one. Their planted bugs do not show with every seed.
- `TestLeaderShortOfCPUGivesGroupsAwayOneAtATime` is unchanged, but had passed with only one seed of eight. Steps of shedding are now 220 ms apart while the wait is under 60 ms, and it passes with all eight.

## On real processes

With the review's `liveness_links.py`, which is not in this repository, on a busy machine:

| | |
|---|---|
| `catch-up`: 30 s away, on a link that is 60% full | caught up in 21 and 23 s |
| `snapshots` | caught up in 6 s |
| `backlog` | the longest stop was 0.8 to 1.7 s in nine runs. Before the fix, no group served in six runs of six |

`backlog` itself had a fault, and failed half of the time. Old `MOVED` replies, which went on trickling through the thin uplink, overwrote the routes of the clients that timed the gaps, so those never asked the node that served.
The figures are with that one line mended: replies that come after the load has ended change no route.

The second auditor's `long-split` and `thin` runs passed, once each. Torture at the peak with seed 1 kept every promise that it tested, but the machine was too busy for the load: 62% of the requests were answered.

## Cost

Peer protocol 9. A frame has about ten more bytes, and is copied once more. `bench --rate 40000 --seats 200000 --clients 4000 --duration 12s` took 45.0 µs of CPU an operation where it took 44.8, in one run each.
A burst on an idle link waits for the window: about nine round trips for 1 MiB on a near one. A full link is drained about every 2 s, and entries then wait a round trip. Lanes hold copies: up to 256 KiB and one append for each group and peer.

## Limits

- **Still open.** A route that grows must be timed before the window opens again. If round trips jump to 300 ms just as the cluster splits, and the links have just been full, 1 seed of 300 takes 5.0 s
  (`TestFullLinksGrowVeryLongWithAnUnluckySeed`; [the trace](#the-waves-traced)).
- **Still open** (`TestScenariosHoldWithUnluckySeeds`). `TestABacklogEndsWithItsLoad` missed the 5 s with 5 of 130, by up to 1 s (2 before the review):
  in the one that was traced, a group was handed back to the node with the thin uplink, and elections over that link cut each other short. Timing them by the slowest needed link did not help.
  The thin spare's majority missed them with 1 of 60, and an even overload cost one election with 3 of 130 (none before the review). `TestThreeSoundNodesServeAfterLargeEntries` passed with all 60.
- A far link that is also thin may be sent several round trips' worth of small appends once, before its trips show that. No scenario has that.
- Links of *different* nodes that share a queue, as into one thin downlink, are not drained together, so their baselines can creep up to the cap of 600 ms. No scenario has that.
- The judge of the 5 s leaves out thin links, and random runs draw no shared uplink.
- An append that loses a piece is sent again whole. TCP loses one only when a connection breaks.

## Review

An independent review found no way to a wrong answer. Queues hold copies, so neither a cut log nor a reused buffer reaches them. A piece joins only an append of its own size and checksum, at the next offset.
What overtakes was allowed to before, and a confirmation that is replaced is covered by the newer. Greetings, or hanging up, open every window again, whichever end restarts.
Two replicas of a group on one node share a lane, and displace each other's appends until the old one's 256 KiB are out; that only delays.

It mended these, and [B40](40-large-writes.md#review) has more:

| Found | Mended | Test |
|---|---|---|
| A full link took a longer route for a queue: it waited 2 s to doubt, and learnt nothing from another link's drain. With a split, round trips of 200 ms missed the 5 s with 4 seeds of 12, and of 300 ms with 10 | Only a wide window waits 2 s, and any drain counts. Now with none of 12, and 3 | `TestAMajorityServesThoughItsFullLinksGrowLong` |
| A full link took the queue on the way back for the usual transit, without raising its baseline, and its window shut. The spare behind a thin uplink fell 2 s behind with 3 seeds of 60 | The transit moves only with the baseline | `TestScenariosHoldWithOtherSeeds/thin_spare_22` |
| A member's header could make times overflow, and the node divide by zero | Trips and queues are clamped | `link.FuzzHear` |

Every scenario of `f1ed660` about links is still there, with its limits. The five unit tests and eight planted bugs that went were all of deleted lines.
`jammed` is needed: without it `TestLeaderWithACongestedUplinkGivesWay` fails with six seeds of six.
The fault in `backlog` is real: a client that heeds thousands of old redirections cannot time a gap. With those ignored, and the uplink as full as before, the longest stop was 0.4 to 1.5 s in 11 runs. As it is, it passed once and failed once (8.8 s). The other three modes passed twice each.

**The outside script's `backlog` mode** is itself faulty, as a second review has confirmed. Old `MOVED` replies to its load trickle out of the thin uplink, and point its watchers at the dead nodes again.
In six runs, a second set of watchers with routes of their own, and the same limit, waited 0.8 to 1.4 s. The script's own waited 7.4 and 8.7 s in two of those, in which the last old reply came after 7.1 and 8.5 s.

**A cost, on real processes.** The outside auditor's `far-150-split-2` and `far-150-kill-2` raise round trips to 300 ms and take two nodes away, under load. In six such faults each, with one seed on a busy machine, the longest stop was
2.0 to 2.7 s at `f1ed660`, 3.5 to 5.9 s with bounded links before the bursts, and 2.5 to 5.6 s now. So the bounded links, or something else of that time, have made this case slower, and it misses the 5 s now and then. The next section has the cause.
Its `line` faults broke no other promise, and `long-split` with large values, `far-150-split-2,thin-5M -big 2` and `-tls -big 3` passed, once each.

## A route that grows, traced

On real processes the stop began at the jump, before any node had gone. The links were drained, no write committed for 1.2 s, and sound leaders resigned. The loss of two nodes then fell among those elections. Three things were mended:

| Cause | Mend | Test, which fails without it |
|---|---|---|
| A stalled leader took a peer whose window was a little further open for one with links three times as wide | A window that is still opening is not outcarried | `leading.TestAWindowThatIsStillOpeningIsNotOutcarried` |
| The first of a node's links to be timed sent its backlog before it yielded, which spoilt the others' trips. So they were timed one by one, and the drain ended up to 2 s after the jump; now about 1.3 s | A link yields even while it doubts | `link.TestALinkThatIsTimedFirstWaitsForTheOthers` |
| Votes waited for the drain | They pass it, as heartbeats do | `link.TestAnElectionPassesADrain` |

The auditor's six faults then stopped a group for 2.4 to 3.9 s, in one run on a busy machine, and no leader resigned. With only the last two mends, four took 2.5 to 6.3 s.
In the simulator, with 30 groups, a split and 60 seeds, the median stop fell from 4.0 to 3.3 s on links that had been full, and the longest from 5.1 to 4.7 s. On others the median fell from 3.5 to 3.3 s.

**Left open then,** and [mended since](#the-waves-traced). 2 seeds of 60 took 5.2 s, where one took 5.5 (`TestARouteThatGrowsInASplitWithAnUnluckySeed`). With no window at all the median is 2.2 s. In one slow seed, traced before the mends, the links were open
after 3 s, but groups were elected in waves 1.7 s apart.

**Tried, and dropped.** The old route's floors withhold trust for 3.5 to 5 s. Resetting them when the baseline jumps gave 2.0 s in one real fault, but thin links earn that trust falsely:
an even overload then cost elections with 17 to 19 seeds of 30, and with 3 if it was done only in doubt (now none). Letting a new leader's first entry pass the window, or doubting sooner on a wide one, gained little or nothing.

**Review.** An independent review compared these mends with `84b2457` in the simulator, on fresh seeds, and kept them. They change only when a message goes, and when a leader resigns.
A leader behind a thin uplink gave way in all of 42 cases (5 to 200 kB/s, round trips of 40 to 500 ms, 3 or 8 seeds each), since a window grows until its link counts as saturated. Up to 300 ms the medians are within 0.4 s of what they were.
**A cost:** at 500 ms, a write of 1 MiB on 60 to 200 kB/s stops its group for 6.4 to 7.0 s, where it was 5.9 to 6.4 (`TestALeaderWithAThinUplinkGivesWayOnVeryFarLinks`, marked). Single seeds took 10 s, and 11 s before.
Votes kept no drain from ending: with 30 groups on 6 to 12 kB/s, the longest took 4.7 s, and 5.5 s before. With every link at 6 kB/s, where some group stays stopped either way, there were 54 elections in place of 33.
An even overload of thin links cost an election with none of 79 seeds, and with 3 before. Three scenarios were also played with 11 seeds or more, and 19 others with 2: before, one backlog missed the 5 s; now, one even overload cost an election.
**Older, and open:** a bare majority that needs a shared uplink of 18 kB/s for 30 groups stops for about 10 s, and at 12 kB/s some group had not served after 25 s. Baselines reach their cap there
(`TestAMajorityServesThoughAnUplinkBarelyCarriesItsHeartbeats`, marked). Nothing was run on real processes.

## The waves, traced

Found by an AI model, from each link's state every 100 ms and every vote, in the slow seeds. The waves had two causes, and one of them was no election at all.

| Cause | Mend | Test in `link`, which fails without it |
|---|---|---|
| **A trip that took both routes.** One frame left before the jump, and its answer came after. It had met no queue, so its 88 ms became the baseline of a link of 300. That was too short for the window to open, and too long for a prompt doubt. With seed 150 all groups were elected after 1.7 s; the link crawled until a second drain at 3.7 s, which stopped the node's other links too | Outside a drain, a longer route of over 50 ms counts only at the second trip | `TestATripThatTookBothRoutesIsNoBaseline` |
| **Votes that waited.** They passed a drain only if the window had room, and after a jump heartbeats fill it. One that had no room waited until the drain was over, 0.5 s. Its candidate had a rival by then, both went on, and three voters split. The next election ended 1.7 s later | Votes never wait | `TestAVotePassesAWindowThatIsShut` |
| On a link that had been full, any one trip of half the longest ended a drain, and the link was still taken for full: three times running with one seed | That exception is deleted: it too takes two trips | `TestOneQuickTripDoesNotEndTheDrainOfAFullLink` |

With seed 6100107548, too, baselines were wrong (150 and 600 ms for 280), and the new leader's appends were held for 0.9 s before it resigned. It passes now, but any change draws it again, so that proves little.
Of 300 fresh seeds each, the longest stop is 4.4 s in a split, 3.8 s if two nodes die, and 5.0 s in a split on links that had been full. In that one seed, a drain's second trip was half the longest by chance.
Eleven other scenarios, with 40 fresh seeds each, failed twice with these mends and three times without, in ways that [Limits](#limits) lists.

Four tests lost their marks, or left a marked table. None has another seed, load or limit. `TestLeadersThatResignTogetherAreNotElectedAgain` plays the next seed too: its planted bug now shows with 10 seeds of 12, and not with the first.
The rule of two trips leaves near links as they were. It gains nothing there, and it drew seed 7 of the large probes into [B40's two large entries](40-large-writes.md#limits), which 1 seed of 150 met before.

**Cost.** Votes are outside the window, and bounded only by their timers. An idle link learns of a longer route one round trip later.

## The old design against the new

The longest stop of any group, in the simulator: the median and the worst of the same 30 seeds, and in brackets how many missed the 5 s. Round trips are 300 ms, and vary by half, unless it says otherwise.

| | `f1ed660` | `58d8208` | Now |
|---|---|---|---|
| The route grows in a split | 2.2, 3.2 | 3.4, 5.2 (2) | 2.9, 3.3 |
| It grows, and two nodes die | 1.9, 3.4 | 3.3, 4.7 | 2.8, 3.5 |
| It grows in a split, on links that were full | 2.5, 2.9 | 3.5, 4.2 | 3.2, 4.7 |
| 1 MiB on wide links | 0.7, 0.8 | 2.4, 2.7 | 2.5, 3.1 |
| A majority lacks 900 KiB | 2.7, 2.8 | 4.6, 5.8 (5) | 4.5, 5.5 (4) |
| 1 MiB on 200 kB/s: its own group | 3.4, 3.5 | 6.4, 14 (30) | 5.7, 6.0 (30) |
| The same: the other groups | 3.4, 3.5 | 0.7, 0.9 | 0.7, 0.9 |
| 1 MiB on one uplink of 200 kB/s, at 500 ms | 3.6, 4.0 | 7.0, 7.6 (30) | 7.1, 8.1 (30) |
| 400 kB on near links of 220 kB/s: the other groups | 1.6, 1.6 | 0.2, 0.2 | 0.2, 0.2 |
| A majority needs a near uplink of 24 kB/s | 1.1, 1.1 | 1.8, 2.8 | 1.8, 2.0 |
| Of 21 kB/s | over 25 (30) | not run | 2.8, 5.3 (1) |
| Of 18 kB/s | over 25 (30) | 9.4, 17 (29) | 8.6, 13 (29) |
| Of 12 kB/s | over 25 (30) | over 25 (30) | over 25 (30) |

Earlier figures, from these two pages: at `f1ed660` a follower on a link that was 57% full never caught up, a backlog stopped every group in six runs of six, and one retried write stopped other groups for 6.5 to 9.7 s.
With bounded links those take 21 to 23 s, 0.8 to 1.7 s, and 0.2 to 0.3 s. **So the new design stays.** The old one's failures had no end, spread to every group, and needed only a near link and a load.
The new one is slower on far links, and misses the 5 s there by 1 to 3 s, in the one group that has a large entry.

**The thin uplink's arithmetic.** Thirty groups need 300 answers to heartbeats a second, and the writes 60 more. At about 27 bytes each with their frames, that is 10 kB/s before any election.
But late answers bring repeated probes: on 18 kB/s the node sent 630 answers a second, in 17 kB/s. While a dozen groups had no leader, it also had 360 questions and reports a second to send, half of the questions to the dead.
So 12 kB/s leaves nothing for elections. 18 kB/s could do, if replicas said less; that is older than the bounded links.

## The last mends, on real processes

An independent AI model ran `81ddb2f` beside `58d8208`. The outside auditor's four runs and its 19 `line` faults passed, once each. So did the modes of the script for links, but for `backlog` once in two, by the script's own known fault.
The simulator's gain did not show: over 12 splits of far links each, the median stop was 2.9 s against 3.0, and the worst 4.6 s against 4.2. One more split took 5.015 s, on shared cores. It found the changed tests as strict as before.

Two cases missed the 5 s on both builds, once each, and were not traced. At round trips of 300 ms, two nodes died 400 ms after a congested leader had resigned (5.1 to 6.0 s).
And a group that needed an uplink of 300 kbit/s stopped for over 9 s behind an entry of 25 kB.

## A needed uplink that is thin

A model traced the bare majority that needs an uplink of 18 kB/s for 30 groups, and found two causes.

- **Elections were timed by the middle link.** With two peers left, that was the quick one. So candidates gave up before the needed vote came, and their retries filled the link. They now go by [the slowest voter that a quorum needs](1452-a-slow-disk-that-a-quorum-needs.md).
- **Each answer to a heartbeat brought a probe,** if the follower had not acknowledged everything. The answers to those doubled the load on the link. A leader now probes at most once in a round trip (`consensus.TestALeaderLooksForLostEntriesOnceARoundTrip`).

The longest stop in the simulator, as the median of 40 seeds, and how many missed the 5 s:

| Uplink | Before | With the first mend | With both |
|---|---|---|---|
| 18 kB/s | 8.0 s (30) | 3.3 s (0) | 2.9 s (0) |
| 12 kB/s | over 15 s (40) | 5.4 s (23) | 4.1 s (3) |

**Cost.** A lost append is found up to one round trip later.

**Still open.** At 9 kB/s, answers to heartbeats take nine tenths of the link, and some group stays stopped with every seed. `sim.TestAMajorityServesThoughAnUplinkCarriesLittleElse` is marked. A cure would need one heartbeat for all groups.
Links that are evenly far too thin still cost an election with 2 seeds of 40. The marks that rested on single seeds are gone, and those seeds must now pass.

## Saying less, tried

A model traced the uplink of 9 kB/s. It is over its capacity before any node fails. Answers to heartbeats need 8 kB/s, and acknowledgements and greetings an estimated 4 more.
Its queue passes 1 s, so its links are closed as stale, and each new one may send 2 KiB at once. Then nobody hears the node, so it has no round trip to time its elections by.
It makes about 270 pre-votes a second, half of them for the dead, and 135 answers. Those pass the window, and alone fill the link. Without them, questions and reports do.

`fd6e898b` has three ways to say less. This is the median stop of 10 seeds, with [the quicker opening of a term](../opening-a-term.md) in all rows but the first:

| | 18 kB/s | 12 kB/s | 9 kB/s | 7 kB/s |
|---|---|---|---|---|
| Before | 3.2 s | 4.5 s | over 15 s | over 15 s |
| Now (20 seeds) | 2.8 s | 3.9 s | not run | not run |
| No pre-votes for a node that is not linked | 2.8 s | 3.9 s | over 15 s | over 15 s |
| Every second heartbeat answered while a link queues | 2.4 s | 4.0 s | over 15 s | over 15 s |
| A voter asks a slow or unlinked node for the members only every 3 s | 1.7 s | 3.4 s | over 15 s | over 15 s |
| All three | 1.8 s | 3.2 s | 6.5 s | over 15 s |
| All three, with only every third heartbeat answered, on every link | not run | not run | 4.6 s; 2 seeds missed | 8.9 s |

**None was kept.** No row moves a case under the 5 s but the last, which would leave every leader about 300 ms between answers, and that is when it takes a follower for down.
Fewer questions gain the most, but would delay a voter that must learn of a change of members on any far link. Held back only on links that queue or are not linked, they gave 2.4 s and 4.0 s, and 11 kB/s still missed with all of 20 seeds.

So 9 kB/s is not out of physical reach, but it is out of reach of one heartbeat for each group. **It stays open.**
