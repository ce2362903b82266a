# B37: evenly slow disks or links broke failover

**Partly [open](../../docs/known-issues.md).** Found by an independent review of `8d8a9ea`.

**How it showed.** With syncs of 200 to 500 ms, a majority served after 6 to 15 s. Round trips of 400 ms did the same.

**Causes, and their fixes.**

- A vote is synced before it is sent, but candidates gave up after 300 to 600 ms, and interrupted each other. Once an election is past its pre-vote,
  all who know of it now also wait for the disks of a majority, by those nodes' latest reports, and for 1.2 s at most.
- Pre-votes and refusals waited behind syncs, though they promise nothing. They came in bursts, and several candidates went on at once. They now pass a slow disk.
- A disk counted as stopped once a write had waited 500 ms, which two ordinary syncs of 300 ms exceed. Its node was then unfit by fits and starts, which upset
  the order of standing. A disk has now stopped when it has finished nothing for 500 ms more than it usually needs, or for 1 s.
- A node went by the shortest round trip of the last second, which is 0 after a start, and too short when the network has just slowed. It now goes by the latest.
- Of two rivals, neither withdrew if the one that came first in the order was resting, or both were. They split the vote again and again. Now the fit one goes on, or else
  the first in the order, if it reaches a majority. The wider judge found this.
- A leader that handed over took writes again after 600 ms, while its successor's request was still on its way. It now waits two round trips more.

**Tests.** In `sim`: `TestAMajorityWithSlowDisksServesWithin5s`, `TestAMajorityWithEvenlySlowDisksServesWithin5s`, `TestAMajorityServesWithin5sAtRoundTripsOf400ms`,
`TestASlowClusterServesWithin5sOfAPowerCut`. `consensus.TestOfTwoRivalsThatCouldWinOneWithdraws`. On real processes, `slow.TestSlowDisksServeInTimeAfterAPowerCut`.

**Cost.** On slow disks, an election whose candidate fails is repeated up to 1.2 s later. A slow disk that stops is noticed up to 500 ms later.

**Review.** An independent review read the changes for safety, with leases, suspects and a crash before the sync, and found no fault. A pre-vote or a refusal moves no tally of votes
or acknowledgements and no commit index; a replica's vote for itself still waits for its disk; and to withdraw only drops messages. Where nothing is slowed, the judge is as strict as it was.

## Up to 500 and 400 ms

That held to syncs of 350 ms and round trips of 280, and with leases to 200 and 160. Traces of the runs that were slower showed one step too many, and four causes of a second election.

- **The first request waited for the new leader's first entry,** and then for its own. Where disks are slow it now shares that wait. The leader's overlay inherits the part of its log that it has
  not applied, and each request is answered only by a later entry of its term (`InheritsOverlay` and `NoEarlyRounds` in `spec/effects.murphi`). It waits as before if that part has an effect which no overlay follows,
  or if requests of an earlier term are still in doubt.
- A replica that refused its vote waited less than those that gave it, and stood while their votes were being synced. It now waits as long.
- Of two rivals, the first in the order went on though its log was shorter, and the other had refused it and so saw no rival. The shorter log now withdraws.
- A replica that had withdrawn tried again before it had timed the network, and counted the answers to its last attempt. It now waits by the latest round trip.
- A new leader resigned for a rival that had died, and whose old reports were still arriving. A rival is now taken to be no quicker than the others say that their disks are.

**Tests.** `sim.TestTheSlowestClustersServeWithin5s`, `sim.TestRequestsMeetWhatASlowLeaderHasInherited` with a planted bug, `group`'s `early_test.go`, `kv.TestAnOverlayThatInheritsAnEntryShowsWhatItsMakerDoes`,
`consensus.TestAReplicaWithdrawsForARivalWithALongerLog`, and the judge.

**Cost.** On slow disks, a write that reaches a new leader which then fails is `UNCERTAIN`, where it used to be turned away. No format changes.

**The judge.** It goes by the longest sync and hop that a fault can draw. Most faults draw from half to one and a half times a typical length; a *steady* one takes all of it every time.
It allows 5 s up to syncs of 500 ms, round trips of 400 ms, or a mix of the two, with or without leases, and 10 s up to 750 and 600 ms. A slow quorum is excused while a
snapshot is on its way, while its group moves, and while it hears a machine that is not well, as each of those may cost a second failover.

**The limit.** With round trips of R and syncs of S, a failover needs:

| Step | Takes |
|---|---|
| Missing the leader, and waiting its turn | 0.5 to 1 s; with leases, 1 s and R/2 |
| The pre-vote | R |
| The vote | R + S to R + 2S, as a sync waits for the one before |
| Finding where the followers' logs end | R |
| The first entry, and the client's write | R + S to R + 2S; on quick disks the write follows, which is R more |

A vote must be on the disk before it counts, and the entry cannot be made before the votes, so no two of these overlap. That is up to 1.2 s + 4R + 4S: 3 s at S = 500 ms, and 4.8 s at R = 400 ms as well.
After a power cut [the start](67-a-start-syncs-too-often.md) takes 3S more: 4.5 s on slow disks, and 6.3 s with both. The longest of 15 seeds, with five groups and steady faults:

| | Split | with leases | Power cut | with leases |
|---|---|---|---|---|
| Syncs of 500 ms | 2.4 s | 3.0 s | 3.5 s | 4.5 s |
| Round trips of 400 ms | 2.6 s | 3.0 s | 2.2 s | 2.6 s |
| Both | 4.2 s | 4.7 s | **7.0 s** | **5.9 s** |

So the bug is **still open for both at once,** after a power cut or if a vote is split. `sim.TestTheSlowestClustersServeWithin5sOfAPowerCut` shows it.

**Review of the second part.** An independent review read the early reign against reads, leases, tokens, pipelines, log time, restores, snapshots, changes of members and a second change
of leader, and found no wrong answer. Every reply but a refusal to run rests on an entry of the leader's own term, so on all that it inherited. With every new leader made to reign early,
34,000 seeds passed. It found two gaps, and closed them:

- No unit test or quick scenario noticed a leader that went on with a log that it could not inherit, which would give wrong answers, or one that ran requests while it handed over, which would crash.
  `group`'s `early_test.go` now has those, the bound on memory, a token through two early reigns, and a hold that is inherited.
- The model never let a replica that holds requests succeed an early leader with its own, earlier log. It does now, and passes over three terms (117M states).

The judge of the 5 s excuses nothing for slowness that it did not before, and is stricter with leases and with steady faults.

## Both at once, traced

Found by an AI model, from every vote after a power cut with steady syncs of 500 ms and round trips of 400. In 73 seeds of 100, some group needed a second election.

**Cause.** All replicas stand within 160 ms of the start, and all but the first withdraw. One that has withdrawn waits by the latest round trip, but none is known for the first 400 ms or more.
So it tried again at once, took the answers to its first attempt for new ones, and split the vote. **Fix:** while no trip has been timed, it waits for up to 600 ms (`sim.TestTheFirstVoteAfterAPowerCutIsNotSplit`).
**Cost:** if its rival dies just then, it stands up to 500 ms later.

The longest stop of five groups: the median and the worst of 100 seeds, and in brackets how many missed the 5 s. A power cut includes the start's 3S.

| | Before | Now |
|---|---|---|
| Power cut | 6.4, 7.1 (73) | 4.9, 5.2 (12) |
| The same, with syncs and trips that vary by half | 5.9, 8.8 (99) | 5.4, 7.4 (96) |
| Power cut, with leases | 5.8, 5.9 (100) | the same |
| Split | 4.0, 4.3 (0) | the same |
| Split, with leases | 4.4, 4.7 (0) | the same |
| Split, varying by half | 5.0, 5.7 (43) | the same |

**What is left** is the critical path. The start takes 3S, the pre-vote R, the vote R + 2S, finding the logs' ends R, and the first entry R + 2S: 7S + 4R, or 5.1 s, less what a sync that is already under way has done.
Leases add 1 s, which is the promise that a restarted node may have made. In the slowest steady seed that was traced, one group's vote began a round trip late.
Faults that vary reach 750 and 600 ms, which is beyond the guarantee. There, in 3 seeds of 24, a candidate that had set its timer before it knew a round trip gave up just before its votes came. **The bug stays open.**

## Slow disks alone, with leases

Changes to the store's format shifted the simulator's random draws, and seed 1 of `TestTheSlowestClustersServeWithin5sOfAPowerCut/disks,_with_leases`
then took 5.016 s. The first guess was a regression. It was not: of seeds 1 to 300, two fail at cd4e996 (5.02 and 5.17 s) and two fail afterwards (5.02 and 5.08 s).
The test's eight seeds had been lucky.

The failing run goes like this. A start keeps the promise that it may have made to a leaseholder, which takes 1 s. Then come the vote, the leader's first entry
and the client's write. After a power cut each needs four of five disks. A node has one sync in flight, so each of the three can wait behind another group's,
and the simulator lets a sync take half as long again as its setting. Six syncs of up to 750 ms and that second make 5.5 s.

What could fix it, and why none was done:

- Standing for a pre-vote during the promise saves only the 80 ms between two candidates' turns.
- Several syncs in flight at once would halve the worst case, but change the log's rule that only its last frame can be torn.
- A shorter promise narrows what leases tolerate of clocks.

So the case is marked, with the same seeds and limit, and the mark accepts only a stop of under 5.2 s.
A [review](../review-of-changed-tests.md) later found the eight seeds passing again, and moved the mark to a test of its own, with a seed that fails.

## A timer that was set too early

The fix of [B510](510-the-only-one-that-can-win.md) shifted the draws, and seed 5 of `TestASlowClusterServesWithin5sOfAPowerCut` then met the candidate that gives up just before its votes come.
A candidate now waits for its votes by the latest round trip, as it does for the disks (`consensus.TestACandidateWaitsForItsVotesByTheLatestRoundTrip`).
At round trips of 400 ms that vary by half, 2 power cuts of 150 missed the 5 s before both changes, and 1 after them. Five other mixes of disks, links and leases missed it in none of 150, before or after.

## Two more steps, tried and dropped

The longest stop after a power cut with both faults, varying by half, had a median of 5.4 s in 200 seeds.

- **A vote said where its log ends,** which saves the round trip in which a new leader finds that.
- **A new leader ran requests early on far links too,** which concerns only quick disks. It changed no figure.

With both, the median was 5.0 s, so half of the seeds still failed. Where every log is level, as with steady faults, nothing was gained. That did not seem worth a change to the protocol.

The mark for slow disks with leases no longer rests on one seed. `sim.TestAPowerCutWithLeasesAndTheLongestSyncs` has every sync take the 750 ms that an unlucky one draws, and takes 5.5 s with each of 50 seeds.

## Two steps fewer

[A term now opens sooner](../opening-a-term.md), by a round trip and often a sync, with no change to the protocol. With steady syncs of 500 ms and round trips of 400 ms, none of 60 power cuts misses the 5 s, where 17 did.
Nor does any of 60 splits in which both vary by half, where 21 did.

**Still open,** after a power cut with both faults at once:

| | The least | Measured |
|---|---|---|
| With leases | 3S to start, 1 s of promise, and 3R + 2S: 4.7 s | 5.3 s |
| Varying by half, where each step waits for the fourth of five disks and links | 3S, and 3R + 2S to 4S: 3.7 to 4.7 s at the means, and 5.6 to 7.1 s at the longest | 5.1 s, and 36 of 60 miss |
| The marked test, which writes only once a leader serves | 4R + 3S to 6S: 3.1 to 4.6 s at the means, and 4.7 to 6.9 s at the longest | 4.8 s; 50 of 150 miss, where 90 did |

So physics does not forbid the 5 s at the means. What stands in the way is that a sync waits for the one before, since only a log's last frame may be torn. A split vote adds about 3 s, and was the worst of those 150 seeds.
