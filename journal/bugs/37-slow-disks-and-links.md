# B37: evenly slow disks or links broke failover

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

**The limit.** With round trips of R and syncs of S, a failover needs:

| Step | Takes |
|---|---|
| Missing the leader, and waiting its turn | 0.5 to 1 s, and up to 0.5 s more with leases |
| The pre-vote | R |
| The vote | R + S to R + 2S, as a sync waits for the one before |
| The new leader's first entry | the same, and R more if a follower lacks entries |
| The client's write | the same |

That is up to 1 s + 5R + 6S: 4 s at S = 500 ms, 3 s at R = 400 ms, and 6 s with both, which no timer can mend.
After a power cut every node must first sync its doubt, which is one step more.

**The judge.** Random runs now slow every disk or every link, and the judge counts a slow quorum. The simulator draws each sync and each hop from half to one and a half
times its typical length, so "500 ms" means up to 750. The judge allows 5 s up to syncs of 350 ms, round trips of 280 ms, or a mix of the two (with leases, 200 and 160 ms), and 10 s up to 500 and 400 ms.
At those last figures about one slowed spell in 300 needed over 5 s: a lease, a slow clock or one split vote takes the second that is left. A slow quorum is excused while a
snapshot is on its way, while its group moves, and while it hears a machine that is not well, as each of those may cost a second failover.

**Review.** An independent review read the changes for safety, with leases, suspects and a crash before the sync, and found no fault. A pre-vote or a refusal moves no tally of votes
or acknowledgements and no commit index; a replica's vote for itself still waits for its disk; and to withdraw only drops messages. Where nothing is slowed, the judge is as strict as it was.

The bug is **partly open**, which `sim.TestTheSlowestClustersServeWithin5sOfAPowerCut` shows. On 12 seeds each, after a split and after a power cut, round trips of 400 ms took up to 4.4 s. Syncs of 500 ms took
as long, or 5.8 s with leases. Both together took 4.8 to 8.2 s, and once 11.9 s, for three elections.
